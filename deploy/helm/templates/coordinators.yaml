{{- $name := printf "%s-coordinator" .Release.Name }}
{{- include "stagger.headlessService" $name }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: {{ $name | quote }} }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: {{ $name | quote }} } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $name | quote }} }
spec:
  serviceName: {{ $name | quote }}
  replicas: {{ .Values.coordinators.replicas }}
  # No coordinator is ready before the others have started.
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: {{ $name | quote }} } }
  template:
    metadata: { labels: { app: {{ $name | quote }} } }
    spec:
      {{- include "stagger.podSetup" . | nindent 6 }}
      {{- include "stagger.placement" .Values.coordinators | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app: {{ $name | quote }} } }
      containers:
        - name: coordinator
          image: {{ .Values.image | quote }}
          args: [coordinator, --cluster, /var/lib/stagger/cluster, --id, coordinator-$(POD_INDEX)]
          env:
            - name: POD_INDEX
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
          {{- include "stagger.resources" .Values.coordinators | nindent 10 }}
          startupProbe:
            httpGet: { scheme: HTTPS, port: {{ .Values.port }}, path: /healthz }
            failureThreshold: 60
          livenessProbe:
            httpGet: { scheme: HTTPS, port: {{ .Values.port }}, path: /healthz }
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: {{ .Values.port }}, path: /readyz }
            timeoutSeconds: 5
          volumeMounts:
            - { name: data, mountPath: /var/lib/stagger }
      volumes:
        - { name: cluster, secret: { secretName: {{ .Values.clusterSecret | quote }} } }
  {{- include "stagger.volumeClaim" .Values.coordinators | nindent 2 }}
