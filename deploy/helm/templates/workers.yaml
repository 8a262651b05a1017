apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: {{ printf "%s-worker" .Release.Name | quote }} }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { stagger/worker-of: {{ .Release.Name | quote }} } }
{{- range $pool := .Values.workerPools }}
{{- if ne (empty $pool.failureDomain) (empty (first $.Values.workerPools).failureDomain) }}
{{- fail "set failureDomain in every worker pool or in none, since a node must have only one" }}
{{- end }}
{{- $name := printf "%s-worker-%s" $.Release.Name $pool.name }}
{{- $graceSeconds := $pool.gracePeriodSeconds | default 120 | int }}
{{- if not $pool.ephemeral }}
---
{{ include "stagger.headlessService" $name }}
{{- end }}
---
apiVersion: apps/v1
kind: {{ if $pool.ephemeral }}Deployment{{ else }}StatefulSet{{ end }}
metadata: { name: {{ $name | quote }} }
spec:
  replicas: {{ $pool.replicas }}
  selector: { matchLabels: { app: {{ $name | quote }} } }
  {{- if $pool.ephemeral }}
  strategy: { rollingUpdate: { maxUnavailable: 0, maxSurge: 1 } }
  progressDeadlineSeconds: {{ add $graceSeconds 600 }}
  {{- else }}
  serviceName: {{ $name | quote }}
  podManagementPolicy: Parallel
  {{- include "stagger.volumeClaim" $pool | nindent 2 }}
  {{- end }}
  template:
    metadata:
      labels:
        app: {{ $name | quote }}
        stagger/worker-of: {{ $.Release.Name | quote }}
        {{- with $pool.failureDomain }}
        stagger/failure-domain: {{ . | quote }}
        {{- end }}
    spec:
      {{- include "stagger.podSetup" $ | nindent 6 }}
      {{- include "stagger.placement" $pool | nindent 6 }}
      serviceAccountName: {{ $.Values.serviceAccountName | quote }}
      terminationGracePeriodSeconds: {{ $graceSeconds }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: {{ $name | quote }} } }
      {{- with $pool.failureDomain }}
      # No node runs workers of two failure domains.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchExpressions:
                  - { key: stagger/failure-domain, operator: Exists }
                  - { key: stagger/failure-domain, operator: NotIn, values: [{{ . | quote }}] }
      {{- end }}
      containers:
        - name: worker
          image: {{ $.Values.image | quote }}
          args:
            - worker
            - --cluster=/var/lib/stagger/cluster
            - --worker-port={{ $.Values.workerPort }}
            - {{ printf "--failure-domain=%s" ($pool.failureDomain | default "$(NODE_NAME)") | quote }}
            {{- if $pool.ephemeral }}
            - --host=$(POD_IP)
            - --ephemeral
            {{- else }}
            - --host=$(POD_NAME).{{ $name }}.{{ $.Release.Namespace }}.svc
            {{- end }}
          env:
            - { name: NODE_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            {{- range $.Values.env }}
            - {{ toJson . }}
            {{- end }}
          {{- include "stagger.resources" $pool | nindent 10 }}
          # Kubernetes stops the next pod once a new one is ready, even if the last is still handing over.
          readinessProbe:
            tcpSocket: { port: {{ $.Values.workerPort }} }
            initialDelaySeconds: {{ $graceSeconds }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/stagger }
            {{- range $.Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - { name: cluster, secret: { secretName: {{ $.Values.clusterSecret | quote }} } }
        {{- if $pool.ephemeral }}
        # A worker cannot see the limit of an emptyDir, above which the kubelet evicts it at once.
        - name: data
          ephemeral:
            volumeClaimTemplate:
              {{- include "stagger.claimSpec" $pool | nindent 14 }}
        {{- end }}
        {{- range $.Values.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
