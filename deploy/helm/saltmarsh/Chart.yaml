apiVersion: v2
name: saltmarsh
description: A bidding fleet with a budget wallet. See docs/kubernetes.md.
type: application
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.30.0-0"
