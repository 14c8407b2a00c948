# stops-3: FINs, resets and stops hung for good on a path under 1,200 bytes

**Found by** the simulator, once some seeds ended hundreds of streams at once (35854, 40096, 107059, 111402, 160488, 161195).

**How it showed.** Full packets of such frames were lost again and again, small ones kept the connection alive, and nobody got an error.

**Cause.** Only lost bytes of a stream counted towards [NO_VIABLE_PATH](streams-8-path-too-narrow.md).

**Fix.** Lost endings count too, all together, until any is acknowledged or a full packet is. The count lapses after 20 s with no such loss, since an ending can become needless. That was not enough: see [halts-3](halts-3-needless-stops-end-a-healed-connection.md).

**Test.** `a_path_that_is_too_narrow_for_hundreds_of_endings_…`, in `moorline-core/tests/faults/given_up/many_stops.rs`, fails without it.

**Cost.** Not measured. Frames of other kinds, such as hundreds of MAX_STREAM_DATA, are still not watched.
