# gates-1: a phone that repeated ASK stopped its worker

**Found by** a model that tested guards and bad input.

**How it showed.** Other players waited 8.8 to 10.3 s, and `/healthz` failed.

**Cause.** ASK is one byte, takes two locks, and counted against no limit.

**Fix.** Each message pays for one ASK. Any other counts as 64 bytes against `bytes_per_second`, and waits as a message does. That also bounds one turn's frames. A closing connection no longer passes the limit, since its phone keeps what has had no verdict.

**Test.** `refusals_and_needless_asks_count_against_the_rate`. It failed on 0.3.0.

**Cost.** What a phone has sent past its limit when it closes is dropped, and has the fate `Unknown`. `Session::close` waits for the fates first.
