# A late refusal left a group with two logs

**Found by** the first 1,000 seeds in which gateways lapse and return: 5764 failed `two logs`.

**Cause.** A home sent a log to a gateway that then went out, so it gave the log up and began the next. The gateway entered again, and was sent that one on the same link.
It then read both, refused the first and took the second. Answers bore only the group's name, so the sender took the refusal for the second log's, and served it too.

**Fix.** Each sending has a number, which its answer repeats.

**Test.** `the_late_refusal_of_a_lost_log_is_no_answer_for_the_next`.
