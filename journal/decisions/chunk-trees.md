# Artifacts as chunk trees

**Problem.** A trial as a new user showed that a model of 100 MB was refused, and that a one-line change beside a model of 50 MiB took 102 s and
sent 216 MB. An artifact was one tar.gz file: any change replaced all its bytes and, through its hash, its three holders. The receiving node held it in memory.

**Limit.** One transfer of 100 MB takes 40 s at 20 Mbit/s, and about 43 s with headers and 1% loss. A submission needs two in sequence, because the nodes of a new
pipeline are unknown until its artifacts are stored. An update needs one.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Unit | The tar stream, divided by `restic/chunker` into chunks of 32 to 128 KiB. Pages of about 128 references end by content too. | A chunk list for each file: 10,000 files would need 10,000 requests and records, and compress badly. A flat list: 2.5 MB for each update of 4 GiB. |
| Hash | Of the uncompressed bytes. The client compresses only what is requested, and a new compressor changes no name. | Of the stored bytes, which would save a decompression on the event loop. |
| Name | `tree:HASH`, in the same fields as before. A node of the last release refuses it. | A bare hash, whose form every node would first have to ask for. |
| Storage | One stream of the WAL, indexed by 63 bits of the hash. Checksums, the disk limit and the simulator apply as they are, and the start needs no second index. | Plain files, which would be a second durable store. A stream for each chunk, at about 250 bytes of memory each. |
| Collection | Mark and sweep, eight pages for each event. The same walk finds the trees that a damaged chunk belongs to. | Reference counts, which a crash or a lost page would falsify. |
| Holders | By the pipeline's name. | By the hash, which sends the model to three new nodes whenever code in the same directory changes. |
| Upload | The holders pull from the client, through any node, which stores nothing. One protocol decides what is missing, so resuming needs no state. | Pushing to the client's node, which lacks the last revision unless it happens to be a holder. |
| Distribution | A chain in the order of zones, in which each node has one source, and requests wait at a node that is still receiving. | A swarm with bitmaps. It would handle unequal links without reviews, but ignores distance, and several senders fill a downlink that no priority protects. Not built. |
| Update | The upload goes to the present owners and standbys too, and the start check prefers nodes that have the files. | Fetching after the commit: the check on a random node, and then every task, would each wait for one transfer. |
| Working directory | Hard links to one unpacked copy of each artifact. | Unpacking each combination, which doubles the space of a model during an update. Symbolic links, which programs resolve. |
| Architecture of a node | A further pseudo handler name in its record. | A new field, which nodes of the last release drop from their snapshots. |

## What each change gained

Ten node processes on the field radio, with a model of 100 MB. The latency is that of small messages through three stages of another pipeline: 309 ms at the
median and 400 at p90 without a transfer. All runs shared their host with other work, and each row is one run.

| Variant | Submission, in transfers | Latency p50 / p90, ms |
| --- | --- | --- |
| Chain alone | 2.61; 2.80 | 527 / 766; 455 / 638 |
| Pacer, whose floor of 0.6 of the peak decayed | 2.81; 2.78 | 401 / 508; 407 / 518 |
| Floor of 0.7 of the highest single interval, without decay | 2.43 | 455 / 648 |
| Floor of 0.75 of the highest moving average (chosen) | 2.55; 2.53 | 364 / 473; 435 / 545 |

A one-line change ran after 3.0 to 3.7 s with the model as its own artifact. With both in one directory, every node unpacks the model again: 2.9 s on twelve cores, but
5.5 to 6.2 s where all ten nodes shared two. No node received more than 0.15 MB.

- **Sending messages first is not enough.** The transport keeps a saturated radio's queue filled, and a chain saturates both directions of every link. In the
  simulator, the mean round trip rose from 48 to 104 ms. A proportional controller with a target of 30 ms gave 67 ms for 4% more time. A target of 15 ms gave 57 ms, but
  doubled the time, because jitter alone reaches it. Additive increase with multiplicative decrease was worse at equal throughput (80 ms).
  A decaying floor let any delay of other traffic lower the rate without bound, and a floor from single intervals lay above the link's rate.
- **Redirecting an upload to a holder** lowered the most that a node received in a submission from 212 to 107 MB.
- **100 simulated nodes, 20 MB** (one transfer is 8 s). Counting requests for the index as load made idle sources look busy, and chains shared links: 30 s, then 18.
  For a one-line change, all nodes asked the node that took the upload: 5.8 s and 11 MB from it, then 1.8 s and 2.3 MB with a tree of four children each.
- **A new holder in the middle of an upload** took everything from the client again (60 MB sent for 40), because it led the chain. It now catches up from a node that is ahead.
- **A compressible tree** used half of the link, because the window counted uncompressed bytes: 10,000 files, 27 MB on the radio, took 21 s to upload, and now 16.

## Other shapes

Three node processes and the client on two shared cores; seconds until the task answers.

| Beside a small program | Submission | One-line change | Peak RSS of a node, MiB |
| --- | --- | --- | --- |
| 10 kB, radio | 1.6 | 1.6 | 36 |
| 10,000 files, 160 MB, radio | 18 | 3.5 | 60 |
| 10 kB, loopback | 0.3 | 0.5 | 35 |
| 10,000 files, 160 MB, loopback | 6.4 | 2.5 | 83 |
| 1 GiB, loopback | 28 | 5.5 | 134 |
| 4 GiB, loopback | 131 | 21 | 165 |

The loopback runs are bound by CPU, at about 14 s for each GiB in the client and 8 s in each node. A node's live heap stays near 20 MB. Its RSS is about 60 MiB on the
radio, and rises on loopback because the collector's limit does.

## Open

- A one-line change beside 4 GiB spends 9 s on hashing in the client, and 11 s on unpacking for the start check. A cache of trees by size, change time and inode would
  remove the first, and `standby: true` removes the second.
- A chain adds about 0.2 s for each node. One chain of 100 needed 29 s for a transfer of 8.
- Messages are still slower during a transfer. The rest belongs to the transport's controller, which has one target queue for all classes.
- Placement does not know which nodes have an artifact, so a new standby always costs a transfer. Nor does it know the size of a single `artifact`.
- A second pipeline with the same artifact and a lower name moves it to its own holders, once.
- WAL compaction copies a model like any other live record, and a start reads it: 8 s for 4 GiB.
- To carry large messages or keys, `chunkstore` needs one `Config` for each user, with retention by user and tree, and the class of a request. It depends on nothing
  else of artifacts, and `chunktree.Build` takes any `io.ReaderAt`.
