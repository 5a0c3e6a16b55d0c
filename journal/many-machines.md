# Why the 600-node runs use several machines

## Question

What is the failover time of `field_peak` when the hosts are not saturated?

One 32-core machine cannot answer it. Three concurrent runs of `field_small`, which together are 30% of `field_peak`,
kept such a machine 85% busy. The new transport saves about a fifth, so 600 nodes and their clients need an estimated
55 to 80 cores. We use machines of 8 cores, and the fewest that stay below 85%.
