# operator-17: three slips in the command line

**Found by** a model that tested the operator's tools.

**How it showed.** `keys create` replaced a symbolic link whose target was missing. `keys roll` with its output on a full disk
rolled and then panicked. `MOORLINE_LOG=` and `MOORLINE_LOG=info,` silenced the warnings.

**Cause.** `exists` follows links. `println!` panics. An empty word parses as the level `error`.

**Fix.** No link is replaced, by `create` or by `write_keyring`. `keys` and `cert` give an error that says what has been written.
Empty words and spaces in a filter are left out, a blank one means the default, and `MODULE=` is refused.

**Test.** `a_link_without_a_target_is_not_replaced`, `output_to_a_full_disk_is_an_error_that_says_what_was_written` and
`a_blank_filter_or_a_stray_comma_silences_nothing`. Each failed without its fix.

**Cost.** None.
