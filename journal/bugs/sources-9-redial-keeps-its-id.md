# A dial that changed network used one connection ID on both paths (sources-9)

**Found by** a model that read the code beside the RFCs and other sources.

**How it showed.** After `rebind`, an unanswered dial sent the same source ID from both addresses, in clear.

**Cause.** Dialling again drew only a new destination ID. The source ID, the ClientHello and the address token stayed.

**Fix.** It begins a new TLS session under new IDs, by the first deadline. A new source ID alone is not possible, since the ClientHello repeats it.

**Test.** `an_unanswered_client_dials_again_from_a_new_socket_under_another_id`, in `moorline-core/tests/conformance/linkability.rs`, now compares the source IDs and the ClientHellos too.

**Cost.** Each such dial makes another key share, and spends another session ticket and address token. Not measured.
