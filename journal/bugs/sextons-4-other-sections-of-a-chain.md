# sextons-4: other forms of an intermediate certificate were skipped

**Found by** a model that tested [the refusal of TRUSTED CERTIFICATE](trusted-certificate-is-skipped.md), with one run of each form.

**How it shows.** The gateway starts, and dials fail, if its intermediate is PKCS7, appended DER, labelled `X.509 CERTIFICATE`, or `TRUSTED` with CR alone as line ends.

**Cause.** The PEM parser skips what it does not know, and we refuse only two labels.

**Fix.** [Any certificate outside a section that we read is an error](../real-hosts.md#chain-files).

**Test.** `no_form_of_an_intermediate_is_skipped_in_silence`.
