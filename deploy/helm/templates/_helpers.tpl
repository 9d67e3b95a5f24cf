{{- define "fedkin.labels" -}}
app.kubernetes.io/name: fedkin
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "fedkin.container" -}}
image: {{ required "image is required: build it from deploy/Containerfile" .Values.image | quote }}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
resources: {{ toJson .Values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: data, mountPath: /var/lib/fedkin}
  # With a subPath, the kubelet would update neither the certificates nor the founders.
  - {name: config, mountPath: /etc/fedkin, readOnly: true}
{{- end }}
