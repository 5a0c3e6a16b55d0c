# Users' text in files, terminals and status

Trying the release with files saved on Windows, and with a task whose exception quotes its payload, showed four faults.
A byte order mark joined the first key, and CR every payload. `consume --json` printed the keys 0xfe and 0xff alike.
`cluster status` sent the payload's escape sequences to the terminal. `monitor` and `publish` tokens could read the payload.
`TestUserText` has one case for each, and all four fail on `53e6b59`.

| Question | Choice | Rejected |
| --- | --- | --- |
| Published lines | Text by default; `--binary` keeps every byte. | Bytes by default, as before: the usual input is text, and the damage is invisible. |
| UTF-16 | `unicode.BOMOverride`, only if the first byte can start a mark. | Always using it: it waits for three bytes, so the first line `1` of a live source would wait for the second. |
| A line without the key separator | An error, unless `--key` is given. | The empty key, as before: a file with semicolons went to one partition without a sign. |
| CSV quoting, titles and totals | Not interpreted. A payload is the rest of its line. | A CSV parser, which would reject or alter JSON payloads. |
| Control characters | One writer around standard output and error. Its `\uXXXX` is valid in JSON strings too, where `encoding/json` leaves C1 controls raw. | Escaping at each print, which the next command would forget. Escaping only on a terminal: `status \| grep` ends on one too. |
| A task's error in a reason | It follows a fixed separator, with the message id, which has the name of a timer or producer, and the API cuts there for roles that may not read logs. Publishers never get it. | A second field: nodes of `53e6b59` would drop it during an upgrade, and scripts that read `reason` would lose the cause. |

An owner that still runs `53e6b59` writes no separator, so its reasons stay readable until it is upgraded.

Variants of each file that users type (encodings, line endings, white space, quoting) found no silent misreading of
pipeline files (38 variants), client configurations (22, in Go and Python) or agent files (29). Of published lines (51), those that end
with CR alone became one message; they are refused now. Trials by hand found three more faults: a token in a YAML block
scalar ended in `UNAVAILABLE` after the timeout, a byte order mark hid the first PEM block, and the label `x=1,y=2` became two.
