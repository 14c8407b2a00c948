# A light client

A stripped client was 3.7 MB against quinn's 2.4, because packets used ring and handshakes aws-lc. The gateway wants both: ring's
key schedules can be prefetched, and aws-lc's curves are the fastest. So aws-lc became a default feature, and the one to drop, since
ring is the smaller and needs less to cross-compile.

The program is the guide's client with `pollster` and no default features, on x86-64 Linux, with fat LTO, one codegen unit and `strip`.

| MB | `opt-level = 3` | `"s"` |
|---|---|---|
| Handshakes by ring and `ml-kem`; tokens by `aes-gcm-siv` | 2.91 | |
| rustls's server and the code to sign are named only by the builders that need them, so the linker drops them | **2.75** | **2.10** |
| quinn 0.11 on ring and a current-thread tokio, which has no post-quantum exchange | 2.25 | 1.78 |

The aim of 2.4 MB is met when optimising for size, as a phone's build would, and missed by 0.35 MB otherwise. At either level we are
a fifth larger than quinn. Of the 2.91 MB, our connection was 0.30 and the partition 0.15, ML-KEM 0.07, rustls 0.38 and ring 0.45.

ring reads no SEC1 keys, so those are wrapped as PKCS#8. The TLS tests run on both libraries, against rustls's own provider.

## After a suspend

The clock counted suspend from the start, but a worker slept in `poll` or `epoll_wait`, whose timeouts do not. A phone that
woke after ten minutes slept out the rest of its timeout, up to a keep-alive of 10 s, before it saw that its connection was over.

| Option | Outcome |
|---|---|
| Cap every sleep | It wakes an idle phone for nothing. Taken later, at 1 s, only [where there is no such timer](bugs/k60-suspend-elsewhere.md). |
| A timerfd on the wall clock with `TFD_TIMER_CANCEL_ON_SET`, never re-armed | Not built. Linux cancels it at a resume, but the manual does not say so. |
| Time every wait by a timerfd on `CLOCK_BOOTTIME` | **Chosen**, for Linux and Android. One more system call for each sleep. |

No real suspend was run: the test asks the kernel which clock the armed timer has. Apple's systems and Windows have no such
timer here, since none could be run.
