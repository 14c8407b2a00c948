# deploys-1: a hosted server that posted in every frame could not hand over

**Found.** By a model that tested deploys and the operator's tools. All six freezes ran into their 400 ms.

**Cause.** Before it paused the application, the freeze applied queues until all were empty. A pass took a frame, in which the application
posted again.

**Fix.** It makes two passes before the pause: one for what was queued, and one for what came with a moving connection.

**Test.** `an_application_that_queues_until_it_is_paused_is_paused`.

**Cost.** None.
