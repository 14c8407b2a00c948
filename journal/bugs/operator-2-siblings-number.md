# operator-2: on the wildcard address, a gateway starts with a sibling's number

**Found by** a model that tested the operator's tools.

**How it showed.** With `--listen 0.0.0.0:4433` and the wrong `--id`, the gateway only warned, and then reset 52 of the sibling's
100 phones.

**Cause.** The guard compared the list's addresses with `--listen` itself, which on the wildcard is never in the list.

**Fix.** It refuses a list that gives another number to any address of this host, unless the list also has this gateway's number
here.

Binding an address was the test for "this host's", which was good enough for a warning. With `ip_nonlocal_bind`, usual beside a
balancer, every address binds, and a refusal would have kept good gateways down. So the bound socket must also get a route.

**Test.** `a_gateway_on_the_wildcard_address_is_refused_a_siblings_number`. Without the fix the gateway started.

**Cost.** None.
