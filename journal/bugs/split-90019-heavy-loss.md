# Split seed 90019 loses three messages

**Found by** fresh seeds of `--groups --split`, which a model ran after it had mended rooms. **It is open, and untraced.** The other 949 passed.

**How it shows.** Three messages that were accepted from phones are in no order at the end, although no gateway died.

**Test.** `heavy_loss_costs_no_phone_a_message` plays the seed, and is expected to fail. Any change of timing can make it pass without a fix.
