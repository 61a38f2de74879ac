apiVersion: v2
name: ledgerline
description: Runs each host of a Ledgerline cluster file as a pod
version: 0.4.0
appVersion: 0.4.0
