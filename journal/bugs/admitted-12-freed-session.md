# admitted-12, K14: a freed C session lost its messages

**Found by** a model that replayed the known issues.

**How it showed.** A game that is asked for its tokens published and freed its session. Nothing was heard, and `free` was OK.

**Cause.** The session had lost its only source of tokens.

**Fix.** It logs in with its last token. If it never had one, `free` is `UNDELIVERED`.

**Test.** `a_freed_session_logs_in_with_its_last_token_to_deliver_its_messages` and `freeing_a_session_that_can_never_log_in_says_what_is_lost`, in the C library.

**Cost.** A token can be sent twice. If the server refuses it, nobody is told, as for any other end of a freed session. C#'s `Dispose` has no status.
