# Probes, manifests and alerts

**Problem.** A model-run trial as a new operator had to write manifests, a liveness probe, a wrapper for `cluster init`, a pause before stopping, a dashboard and a guard for the metrics. The alerts had never run in Prometheus.

## One list of conditions

`Node.Health` was a switch of 25 cases, whose order decided both the message and the status. It is now a list, and each condition names its effect: the node is unfit, it is broken but serves, the feed is stalled, or there is only a caveat. Health and readiness are two readings of that list.

| Option for `/readyz` | |
|---|---|
| The same as health | A full disk, or a lost file, takes every pod out of its Service while all could serve |
| Only this node's own state | A relay that has lost the directory stays ready, which is what the trial complained of |
| Also a stalled feed | Chosen for `/readyz`. But a Service with no ready pod serves no history either, so the manifests ask with `exclude=feed` |

A voter that has restarted serves consumers well, and is unready all the same, since a rollout goes by readiness.

## The pause before stopping

A fixed pause would add 5 s to every stop by hand and in every test. A default of none would be wrong behind a balancer. So the node lingers if `/readyz` was asked in the last minute. It keeps its hosts and its vote meanwhile, and hands them over afterwards.

## Kubernetes

The first idea was a StatefulSet for each zone, with the zone as a constant. They would roll at the same time, and restart all three voters at once. So there is one, and the zone comes from the label that Kubernetes copies from the machine.

Checked with etcd, the API server, the controllers and the scheduler of 1.34.3, twelve made-up machines and no kubelet: strict validation and the `restricted` policy pass, a second `apply` works, 3 pods land 1, 1, 1 and 9 land 3, 3, 3, and each has its machine's zone. No build of 1.35 or of Grafana was at hand.

## Details that left the manual

The manifests were applied to a control plane of Kubernetes 1.34, which admitted them as `restricted` and spread 3 and 9 pods evenly. Their settings and probes are tested on plain processes. They have not been run in containers, with a kubelet, cluster DNS or real volumes.

`make interop` runs the dashboard's queries in a real Prometheus, and fires each alert with its fault, with shorter waits and smaller floods. The dashboard has not been opened in Grafana.

## Alerts

`TestEachAlertFiresForItsFault` runs ten relays beside Prometheus 2.42 in about 50 s. Each alert must be quiet before its fault and fire after it, and an alert with no fault fails the test. Waits and ranges are cut to seconds, and two thresholds of floods to a thousandth. The rules needed no change, but that one named its job, which left out a second relay.
