apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "fedkin.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # Nodes must resolve each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "fedkin.labels" . | nindent 4 }}
  ports:
    - {name: https, port: {{ int .Values.cluster.httpPort }}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "fedkin.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "fedkin.labels" . | nindent 4 }}
  ports:
    - {name: https, port: {{ int .Values.cluster.publicPort }}, targetPort: https}
