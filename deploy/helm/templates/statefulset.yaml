{{- $cluster := .Values.cluster }}
{{- if not $cluster.nodes }}
{{- fail "pass the values.json that 'fedkin cluster kubernetes' writes" }}
{{- end }}
{{- if or (ne $cluster.release .Release.Name) (ne $cluster.namespace .Release.Namespace) }}
{{- fail (printf "the nodes' addresses need the release %s in the namespace %s" $cluster.release $cluster.namespace) }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "fedkin.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ len $cluster.nodes }}
  # No pod is ready without a quorum, so all must start at once.
  podManagementPolicy: Parallel
  # With that policy, a rolling update deletes a pod while another is not ready. deploy/restart_pods.sh
  # evicts the outdated pods instead, which obeys the disruption budget.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "fedkin.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "fedkin.labels" . | nindent 8 }}
      annotations:
        # It omits the founders: a restart would discard the ids that they name.
        checksum/settings: {{ toJson $cluster.nodes | sha256sum | quote }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "fedkin.labels" . | nindent 18 }}
      {{- with .Values.zoneLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "fedkin.labels" $ | nindent 14 }}
      {{- end }}
      initContainers:
        - name: bootstrap
          args: [cluster, bootstrap, --config, /etc/fedkin/$(POD_NAME)/node.toml, --founders-file, /etc/fedkin/founders]
          {{- include "fedkin.container" . | nindent 10 }}
      containers:
        - name: node
          args: [serve, --config, /etc/fedkin/$(POD_NAME)/node.toml]
          {{- include "fedkin.container" . | nindent 10 }}
          {{- with .Values.environmentSecretName }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
          ports:
            - {name: https, containerPort: {{ int $cluster.httpPort }}}
            - {name: monitoring, containerPort: {{ int $cluster.monitoringPort }}}
          # On another CPU model than the image's, a node compiles its kernels before it listens.
          startupProbe:
            httpGet: {scheme: HTTPS, port: monitoring, path: /healthz}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 600
          livenessProbe:
            httpGet: {scheme: HTTPS, port: monitoring, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
          # It includes the repair, so that an eviction waits for the previous pod's data.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: monitoring, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 5
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap:
                  name: {{ .Release.Name }}
                  items:
                    - {key: founders, path: founders}
                    {{- range $index, $_ := $cluster.nodes }}
                    - {key: {{ $index }}-node.toml, path: {{ $.Release.Name }}-{{ $index }}/node.toml}
                    {{- end }}
              - secret:
                  name: {{ .Release.Name }}
                  items:
                    {{- range $index, $_ := $cluster.nodes }}
                    {{- range list "secrets.toml" "ca.pem" "certificate.pem" "key.pem" }}
                    - {key: {{ $index }}-{{ . }}, path: {{ $.Release.Name }}-{{ $index }}/{{ . }}}
                    {{- end }}
                    {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.storage.size }}}
