# Column types, typed secrets and parts of secrets

**Found by** an independent model tester, with real servers and a pseudoterminal.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A `payload_column` of a domain over `bytea` lost backslashes, and one over `jsonb` got a JSON string. The payload `null` became `NULL`. | The sink compared the type's name, and embedded JSON in its parameter. | It compares the output function, and casts JSON from text. | `TestPostgresSink/domains` |
| One malformed `tsquery` stopped a sink for ever. | That type reports SQLSTATE 42601, as a faulty trigger does. | The sink converts the values alone, and refuses the row if that fails too. XX000 is treated alike. | `TestPostgresSink/syntax_of_a_value` |
| A payload of 256 MiB stopped a PostgreSQL sink with a `text` column, and the nodes' memory reached 9 GB. | JSON encoded it to 1.5 GiB, above the server's limit. | Above 256 KiB it is a parameter of its own. | `TestPostgresSink/large_payloads` |
| It stopped an MQTT sink too. | The protocol allows a packet of only 256 MiB with its header. | It is refused. | `TestMQTTSinkRefusesAMessageAboveTheLimitOfTheProtocol` |
| An exhausted sequence made every later row a dead letter. | 2200H is in the class of invalid data. | The sink waits. | `TestPostgresSink/exhausted_sequence` |
| The prompt of `secret set` stored the first line of a pasted key, the first 4,096 characters of a token, or a value without its tabs, and reported success. It hung on Latin-1, and printed `\u000d`. | The line editor of package `term`. | The command reads the line itself, and refuses several. | `TestTypedSecretIsCompleteOrRefused` |
| A server that quoted the token of `Bearer TOKEN` put it into the status. | Only the whole value was a pattern. | The second of two words is one too. | `TestCredentialsOfAnAuthorizationHeaderAreRedactedWithoutItsScheme` |
| A Python task logged single lines of a secret in the error of `record`. | The SDK lacked those patterns. | It has them. | `test_secrets.py` |
| The text of a `Retry` showed the start of a secret of several KiB. | The task truncated it before the node's redaction. | The task redacts first. | `TestRetryHidesALongSecretAndEndsAtItsRotation` |
| A corrected secret took effect only after the delay of a `Retry`, or up to 10 minutes of `Retry-After`. | Only a new revision ended the delay. | A planned restart ends it too. | The same |
| `{key}` in the URL of an HTTP sink was sent as it is. | Only topics have placeholders. | It is refused. | `connector_test.go` of `spec` |
| A directory source in the data directory was accepted, and waited. | Only the running task checked its path. | The node that receives the submission checks it against its own directories. | `TestDirectorySourceInTheDataDirectoryIsRefusedWithItsLine` |
| A position of `NaN` stopped the drone survey's map. | `json.loads` accepts it. | The join refuses it. | `TestDroneSurveyGivesTheSameRowsUnderFaults` |
