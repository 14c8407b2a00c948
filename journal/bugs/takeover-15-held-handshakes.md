# takeover-15: held handshakes were taken for overload

**Found.** By a model that tested take-overs. One unfinished HelloRetryRequest had an idle gateway refuse about 230 good dials in five
take-overs.

**Cause.** While a handshake cannot pass, new ones are held for 250 ms. The queue's estimate took that for a queue that grows without end,
and multiplied the wait.

**Fix.** A wait counts from the end of the hold. The bound on the queue's length still applies.

**Test.** `handshakes_that_a_take_over_holds_back_are_no_overload`.

**Cost.** None.
