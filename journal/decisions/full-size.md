# Where the time goes at full size

## Question

Which phase and which resource limit the failover in `field_peak`, `dropout`, `mesh_peak` and `two_thousand_nodes`, now that the transport runs on the event loop and
replicas reach the verdict? The last two have never run. One machine cannot answer it: half of `field_peak` already keeps 32 cores 80% busy.
[Earlier runs](many-machines.md#answers) needed 30 machines of 8 cores for `dropout`, and 72 for a fleet of 2,000 nodes.
