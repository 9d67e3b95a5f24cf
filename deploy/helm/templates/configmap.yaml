apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "fedkin.labels" . | nindent 4 }}
data:
  founders: {{ join " " .Values.cluster.founders | quote }}
  {{- range $index, $settings := .Values.cluster.nodes }}
  {{ $index }}-node.toml: {{ toJson $settings }}
  {{- end }}
