# ops-10: `phones`, `fleet` and `demo` panicked on their output

**Found by** a model that tested the operator's tools.

**How it showed.** Status 101 on a full disk, or into `head`.

**Cause.** `println!`.

**Fix.** All go through one function that returns the error, and a lint now refuses `println!` in the program. The JSON file is written even then.

**Test.** `output_that_cannot_be_written_is_an_error_and_no_panic`. It failed without the fix, and the tester's script now passes.

**Cost.** None.
