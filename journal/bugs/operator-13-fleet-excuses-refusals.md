# operator-13: `fleet` passes gateways that refuse every newcomer

**Found by** a model that tested the operator's tools.

**How it showed.** Three nearly idle gateways completed no handshake for 10 s. With its default pause of one of them, `fleet` said
that every promise was kept.

**Cause.** An overloaded gateway may refuse. The evidence of overload was the delay of the whole fleet over the whole run, which
the pause had spoilt, and which any lossy workload spoils.

**Fix.** The evidence is that gateway's own refusals, and its own messages of the gap's whole seconds. Where the path loses
packets or was cut, most of them must be late. Every gap is judged, so an excused one hides no other.

**Test.** `refusals_are_excused_only_by_the_gateways_own_lateness_meanwhile`, which fails if earlier seconds count. A
test on real gateways failed without the fix too, but was not kept: on a busy host they are late indeed.

**Cost.** The phones count each message once more.
