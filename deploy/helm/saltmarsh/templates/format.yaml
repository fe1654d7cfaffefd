{{- /* No pod can format, because only this job gets the tokens. It runs before the first installation, and at no upgrade. */}}
{{- if and .Values.format .Release.IsInstall }}
{{- $role := dict "root" . "role" "wallet" }}
# The stateful set uses this claim for its first pod, because it has that name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ .Release.Name }}-wallet-0
  labels: {{- include "saltmarsh.labels" $role | nindent 4 }}
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-weight: "-1"
    # Helm's default policy would delete an existing claim at a second installation.
    helm.sh/hook-delete-policy: hook-failed
spec: {{- include "saltmarsh.claimSpec" $role | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-format
  labels: {{- include "saltmarsh.labels" (dict "root" . "role" "format") | nindent 4 }}
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    spec:
      {{- include "saltmarsh.podDefaults" $role | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: format
          {{- include "saltmarsh.containerDefaults" $role | nindent 10 }}
          command: [saltmarsh]
          args:
            - wallet
            - format
            - --data-dir=/var/lib/saltmarsh/data
            - --secrets-dir=/etc/saltmarsh/tokens
            - --replicas={{ include "saltmarsh.walletAddresses" (dict "root" . "port" 7402) }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/saltmarsh}
            - {name: tokens, mountPath: /etc/saltmarsh/tokens, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: data-{{ .Release.Name }}-wallet-0}}
        - {name: tokens, secret: {secretName: {{ .Values.secrets.tokens }}, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
{{- end }}
