{{- $file := required "pass --set-file cluster=cluster.toml" .Values.cluster | fromToml }}
{{- if not $file.node }}{{ fail (printf "`cluster` is not a cluster file. %s" (default "" $file.Error)) }}{{ end }}
{{- $isSecure := hasKey $file "security" }}
{{- $labels := dict "app.kubernetes.io/name" "ledgerline" "app.kubernetes.io/instance" .Release.Name }}

{{- $coordinators := concat $file.catalog (default list $file.spare_coordinators) }}
{{- range $file.decision_groups }}{{ $coordinators = concat $coordinators . | uniq }}{{ end }}

{{- $hosts := dict }}
{{- $remaining := 0 }}
{{- range concat $file.node (default list $file.spare) }}
  {{- if regexMatch (printf "(?m)^# Removed: %s\\s*$" .name) $.Values.cluster }}{{ continue }}{{ end }}
  {{- $pattern := printf "^[a-z]([-a-z0-9]*[a-z0-9])?\\.%s\\.svc(\\..+)?:[0-9]+$" $.Release.Namespace }}
  {{- if not (regexMatch $pattern .peer) }}
    {{- fail (printf "%s is at %s. Give `init` hosts like db1.%s.svc" .name .peer $.Release.Namespace) }}
  {{- end }}
  {{- if has .name $coordinators }}{{ $remaining = add1 $remaining }}{{ end }}
  {{- $host := splitList "." .peer | first }}
  {{- $_ := set $hosts $host (append (default list (get $hosts $host)) .) }}
{{- end }}
{{- /* The file has only the first groups. `groups grow` can make one for each coordinator, and they move. */}}
{{- $places := mul (max (len $file.decision_groups) (len $coordinators)) (len (first $file.decision_groups)) }}
{{- $replicas := divf $places (max 1 $remaining) | ceil | int | add1 }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-cluster
  labels: {{ toJson $labels }}
data:
  cluster.toml: {{ toJson .Values.cluster }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ toJson $labels }}
spec:
  minAvailable: {{ sub (len $hosts) 1 }}
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {{ toJson $labels }}

{{- range $host, $nodes := $hosts }}
{{- $own := merge (dict "ledgerline/host" $host) $labels }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ quote $host }}
  labels: {{ toJson $own }}
spec:
  clusterIP: None
  # A node becomes ready only by talking to its peers.
  publishNotReadyAddresses: true
  selector: {{ toJson $own }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote $host }}
  labels: {{ toJson $own }}
spec:
  serviceName: {{ quote $host }}
  replicas: 1
  # Otherwise `helm upgrade` would restart every host at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{ toJson $own }}
  template:
    metadata:
      labels: {{ toJson $own }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- with (first $nodes).zone }}
      nodeSelector:
        topology.kubernetes.io/zone: {{ quote . }}
      {{- end }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ toJson $labels }}
      containers:
        {{- range $nodes }}
        - {{- include "ledgerline.container" (dict "node" . "replicas" (ternary $replicas 1 (has .name $coordinators)) "values" $.Values "isSecure" $isSecure) | nindent 10 }}
        {{- end }}
      volumes:
        - {name: cluster, configMap: {name: {{ $.Release.Name }}-cluster}}
        - {name: witnesses, emptyDir: {medium: Memory}}
        {{- range ternary $nodes list $isSecure }}
        - name: keys-{{ include "ledgerline.label" . }}
          secret:
            secretName: {{ quote $.Values.keysSecret }}
            defaultMode: 0440
            items:
              {{- range list (print .name ".crt") (print .name ".key") }}
              - {key: {{ quote . }}, path: {{ quote . }}}
              {{- end }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $.Values.storage.size }}}
{{- end }}
