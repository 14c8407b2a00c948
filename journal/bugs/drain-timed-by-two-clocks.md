# The checker timed a drain's grace by the wrong clock

**Seen.** Seed 179944740423214 failed `P5 needless end`: a draining server closed "without being asked", with data unconfirmed.

**No data was lost.** The three streams that the server finished were confirmed. Its application had gone on posting to a fourth, which the phone
had stopped two seconds before, so `delivered: false` was true.

**Cause.** All its streams were lasting, and get a second from the notice. The notice came at 3.626120 and the close was stamped 4.626027, which is 93 µs early.
But that stamp is the start of an overloaded worker's step, in which it served two other connections first. The worker's clock runs on with its work.

**Fix.** The checker times both the notice and the close by the worker's clock. It still demands the whole second. The 50 ms of slack that `drain cut`
allows would have been simpler, and looser.

**Test.** The seed is in `failed_seeds.txt`. There is no scripted test, since the transport did not change.
