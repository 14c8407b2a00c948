# The ferry's seeds had no phone at rest

**Found by** a model's run of the planted bugs: `new-tunnel-untold` survived 2,000 seeds.

**Cause.** Their quiet phones sent nothing, but still got their gateways' ticks. A phone whose flow stops asks why after 1.25 s, and that packet showed its new tunnel well within the bound. Only a rare phase had ever caught the bug.

**Fix.** In every seed both ends now fall silent for 4 s. Then all ferries end their tunnels, the ticks resume, and each phone must have one within P5's bound.

**Test.** With the bug planted, each of the seeds 0 to 23 fails `P5 stall`. Without it 300 fresh seeds passed.
