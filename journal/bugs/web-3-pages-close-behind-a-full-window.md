# An uploading page's close never arrived

**Found** by a model that tested browsers. A page uploaded 240 KB/s and closed a second after the server's `close`. 7 to 10 of 12 closes took all 10 s, and missed its code.

**Cause.** The withheld ACKs of [web-2](web-2-close-starves-a-page.md) filled Chromium's congestion window, so its capsule could not leave.

**Fix, test and cost.** As there. The finder's script has 0 of 12, and its control passes.
