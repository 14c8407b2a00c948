# One large gateway

## The question

Does one gateway hold 500,000 phones of `harbor.toml` on 12 cores and 16 GiB for ten minutes, with key rotation and moves between workers on?
It is first put to one otherwise idle machine of 32 cores, of which the phones get 20.
