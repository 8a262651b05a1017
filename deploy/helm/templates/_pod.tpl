{{/* The part of a pod's spec that copies the cluster directory to an empty disk. */}}
{{- define "stagger.podSetup" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
# A Service named stagger would otherwise set variables that start with STAGGER_.
enableServiceLinks: false
initContainers:
  - name: copy-cluster
    image: {{ required "set image to an image from deploy/Dockerfile" .Values.image | quote }}
    command:
      - sh
      - -ec
      - |
        cd /var/lib/stagger
        test -d cluster && exit
        rm -rf incoming
        mkdir -m 700 incoming
        tar -xzf /etc/stagger/cluster.tar.gz -C incoming
        sync -f incoming
        mv incoming cluster
    volumeMounts:
      - { name: data, mountPath: /var/lib/stagger }
      - { name: cluster, mountPath: /etc/stagger, readOnly: true }
{{- end }}

{{/* This and the next three take the settings of the coordinators or of a worker pool. */}}
{{- define "stagger.placement" -}}
nodeSelector: {{ toJson (.nodeSelector | default dict) }}
tolerations: {{ toJson (.tolerations | default list) }}
{{- end }}

{{- define "stagger.resources" -}}
resources:
  limits: { cpu: {{ .cpu | quote }}, memory: {{ .memory | quote }} }
{{- end }}

{{- define "stagger.claimSpec" -}}
spec:
  accessModes: [ReadWriteOnce]
  resources: { requests: { storage: {{ .disk | quote }} } }
  {{- with .storageClassName }}
  storageClassName: {{ . | quote }}
  {{- end }}
{{- end }}

{{- define "stagger.volumeClaim" -}}
volumeClaimTemplates:
  - metadata: { name: data }
    {{- include "stagger.claimSpec" . | nindent 4 }}
{{- end }}

{{/* Takes the name of a StatefulSet. Its pods must resolve each other before they are ready. */}}
{{- define "stagger.headlessService" -}}
apiVersion: v1
kind: Service
metadata: { name: {{ . | quote }} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: {{ . | quote }} }
{{- end }}
