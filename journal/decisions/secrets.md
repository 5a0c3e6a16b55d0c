# Secrets

## Problem

In a trial of the crop survey, `config` was the only way to pass a database password. A `read` token returned it, and it was in plain text on all seven disks.
A failover needs no quorum and a per-node task no peer, so a store that is read at the start of a task was no option.

## Decision

[The manual](../../docs/secrets.md) has the behavior. Package `secret` wraps the node's launcher, so every kind of task, the standbys and the start check get values, redaction and rotation in one place.

| Question | Options | Choice |
| --- | --- | --- |
| Where the key is | In the control state, sealed to each node's public key with HPKE; or on the nodes' own disks | On the disks. The first needs a command for each change of a holder, owner or standby, so a standby that is chosen without a quorum would get none, and 600 per-node tasks would add 600 records. Nodes already have an encrypted, authenticated transport, so AES-GCM is the only primitive. A relaying node sees a key in memory; it is trusted like any other. |
| One key, or many | For the cluster; for each name; for each value | For each value. Only that makes a rotation exclude a stolen node, limits a node to the secrets of its stages, and lets `secret set` recover from a lost key. |
| A node knows of a rotation, and lacks the new key | Wait; or keep the previous value | Keep it. A drone that leaves range between the two messages would otherwise stop, and a rotation would open a window in which a failover needs a holder. A stored key therefore includes its ciphertext. A connected node that runs no such task forgets the old value at once. |
| Repair | Holders pull; or nodes with the key push | Push, because a drain and the collection need the confirmation. A node that only uses the key stays silent while it knows one holder to have it. |
| Deleting a used secret | Check in the API; or in the operation | In the operation, so that no concurrent submission can slip through. Each operation that adds or ends a use reads one shared conflict key, which only changes of secrets write. Retired code counts while a task may replay it. |
| Passing values to a backend | A parameter of `Launch`; a field of the spec; a private copy of the spec | The copy. A field could be stored or returned by mistake. |

## Redaction

- The task log divides lines at 4 KiB and a crash summary keeps 300 bytes, so a redaction after either left parts of a value. The stream is redacted first. It holds back only bytes that may start a value.
- The error of `record` is logged, and a task may keep its text in the state. Redacting it on the node would make the replay differ from the first run, so the SDKs do it before the task sees the text.
- Outputs and state are not searched: changing them would change results.

## Tests

`RunSecretTrial` rotates a secret every 1.5 s during the random faults, and then requires the last value in every task and no value on any disk. `TestSecretReachesOnlyItsTask` searches the files and
responses of real processes, and first proves that its search sees the redacted texts. The simulator found that an idle node never synced the deletion of a key.

A per-node task first adopted an update as soon as it had the artifacts, and so stopped if it left range before the key of a new secret arrived. It now waits for both, and keeps the secrets of its own
retired code, which the control state does not list.

## Left open

A revocation rotates nothing by itself, because only the operator can change the other system's password. A node that is enrolled again keeps the records that it can no longer read, about 150 bytes and the ciphertext each.
