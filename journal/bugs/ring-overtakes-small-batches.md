# AF_XDP's frames overtook a download that went on in small batches

**Fixed.** `frames_never_overtake_a_download_that_waits_in_the_sockets_queue` began to fail in most runs, once in each, some 400 ms into its download.
Up to seven packets passed up to eighteen.

**Cause.** A peer stays on the socket while that may hold its packets, but only for a time after its last large batch, since a busy socket is never empty.
A download that went on in batches of ten or fewer still filled the socket's queue, and did not renew that time. Any full datagram now renews it.

We did not find which change made this download's batches smaller.
