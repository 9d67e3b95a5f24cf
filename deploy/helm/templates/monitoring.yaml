{{- if .Values.monitoring.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {{- include "fedkin.labels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: monitoring
      path: /metrics
      scheme: https
      tlsConfig:
        serverName: {{ quote .Values.cluster.publicHost }}
        ca:
          secret: {name: {{ .Release.Name }}, key: 0-ca.pem}
      {{- with .Values.monitoring.tokenSecretName }}
      authorization:
        credentials: {name: {{ quote . }}, key: token}
      {{- end }}
      relabelings:
        - {targetLabel: job, replacement: fedkin}
        - {targetLabel: cluster, replacement: {{ .Release.Namespace }}/{{ .Release.Name }}}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- with .Values.monitoring.rules }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $.Release.Name }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec: {{- . | nindent 2 }}
{{- end }}
{{- end }}
