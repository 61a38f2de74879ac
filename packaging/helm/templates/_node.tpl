{{/* The container of one node. Takes `node`, `replicas`, `values` and `isSecure`. */}}
{{- define "ledgerline.container" -}}
name: {{ include "ledgerline.label" .node }}
image: {{ required "set `image`" .values.image | quote }}
args:
  - node
  - --cluster=/etc/ledgerline/cluster/cluster.toml
  - {{ printf "--name=%s" .node.name | quote }}
  - {{ printf "--data-dir=/var/lib/ledgerline/%s" .node.name | quote }}
  - --memory-mib={{ max (int .values.memoryMib) (mul 832 .replicas) }}
  - {{ if .isSecure }}--keys=/etc/ledgerline/keys{{ else }}--insecure{{ end }}
env:
  - {name: LEDGERLINE_RUNTIME_DIR, value: /run/ledgerline}
{{- $port := splitList ":" .node.api | last | int }}
{{- $scheme := ternary "HTTPS" "HTTP" .isSecure }}
startupProbe:
  httpGet: {path: /healthz, port: {{ $port }}, scheme: {{ $scheme }}}
  periodSeconds: 2
  failureThreshold: 300
livenessProbe:
  httpGet: {path: /healthz, port: {{ $port }}, scheme: {{ $scheme }}}
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: {{ $port }}, scheme: {{ $scheme }}}
  periodSeconds: 2
resources: {{ toJson (ternary .values.coordinatorResources nil (gt .replicas 1) | default .values.resources) }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: cluster, mountPath: /etc/ledgerline/cluster}
  - {name: data, mountPath: /var/lib/ledgerline}
  - {name: witnesses, mountPath: /run/ledgerline}
  {{- if .isSecure }}
  - {name: keys-{{ include "ledgerline.label" .node }}, mountPath: /etc/ledgerline/keys}
  {{- end }}
{{- end }}

{{/* A node's name as Kubernetes allows it. Its port keeps it unique within its host. */}}
{{- define "ledgerline.label" -}}
{{ regexReplaceAll "[^a-z0-9]+" (lower .name) "-" | trunc 50 | trimAll "-" }}-{{ splitList ":" .api | last | int }}
{{- end }}
