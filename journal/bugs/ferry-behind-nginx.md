# The ferry's page did not get nginx to work

It said to pass the path on "by TLS". Debian's nginx 1.22 then answers 502, since it offers its upstream no TLS 1.3 unless told. The page also did not say that a listed proxy
must write `X-Forwarded-For`: nginx otherwise passes on the phone's own. The page now has a configuration that carried 24 MB unchanged, and with which a forged header was not believed.
