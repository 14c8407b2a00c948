# A full backlog was refused as `Other` (handles-11)

**Found by** a model that tested the async handles.

**How it showed.** The usual overload on the handles gave `Refused::Other`, so a failover did not try that address again, and no cause counted it: 5 of 5.

**Cause.** A service could only refuse through `admit`, whose refusal means that the application said no.

**Fix.** `Service::is_overloaded`, false by default, joins the partition's own reasons. It counts as a refusal for time.

**Rejected.** A fourth `Admission`: that enum is exhaustive, so programs that match on it would break.

**Test.** `a_full_backlog_refuses_incoming_connections_until_it_is_served`, in the handles' suite.

**Cost.** One more call of the service for each incoming connection. Not measured.
