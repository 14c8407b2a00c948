# leads-6: idle connections to the metrics port use up the descriptors

**Found by** a model that followed up other testers' leads.

**How it showed.** After 1,100 scrapes that stayed open, the probes timed out, a reload was refused and a take-over hung.

**Cause.** The port kept any number of connections, for any time.

**Fix.** It keeps 128, and closes the oldest for a new one.

Refusing past the cap would let idle connections keep the probes out, and so would an idle timeout, for its length.

**Test.** `idle_connections_to_the_metrics_port_keep_out_no_scrape_and_no_reload`. Without the fix a probe got no answer.

**Cost.** A monitor that keeps its connection has to dial again if 128 later ones stay open.
