# Where the time goes at full size

## The question

One machine of 32 cores has run four busy gateways, or forty with 400 phones each. Between four, a publication took 0.7 datagrams, and
among the forty quiet ones 7. Which is it at Harbor's size, 40 gateways of 50,000 phones, and do the workers then compute or wait?
That takes about 300 cores, so only more machines can say. Three machines come first, to see that the network between them can carry a gateway's links.
