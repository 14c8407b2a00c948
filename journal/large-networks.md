# Whose memory keeps newcomers out

## The problem

Each of a stranger's connections can look honest, while together they fill three quarters of the budget ([known-31](bugs/known-31-one-network-keeps-newcomers-out.md)). Only their addresses set them apart, and
a carrier's NAT has thousands of honest phones behind a few.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse a network once it holds some part of the budget | It refuses a carrier's phones sooner than before, and everybody behind a balancer that rewrites addresses. A stranger dials first and fills afterwards. |
| End the largest network's connections for newcomers | They may be a paused application's honest peers. |
| Count each network for at most a part of the budget | Four equal carriers would be admitted up to one and a half budgets, and then lose streams. |
| Leave out whichever eight are largest | Nine equal ones take turns at being the ninth, and are never refused. |
| **Count the eight largest for five eighths, and only against networks that hold next to nothing** | Built in 589a2b09, and taken back. |

Nobody is refused who was admitted before, and nothing changes until a few networks hold five eighths of the budget. The others get an eighth and not a quarter, so that admission alone does not take the budget to where streams end.

## Why it was taken back

A model that tested it paused an application for 10 s, while 130 phones behind one NAT held 92% of the budget. Phones from elsewhere were still admitted, the budget was passed, and 96 of the 130 lost their
connections. Without it, all newcomers are refused and nobody is ended ([surges-1](bugs/surges-1-newcomers-end-a-paused-network.md)). A limit on the whole would cure that, but a stranger's connections can grow up to any such limit.
Memory is either kept for those who are in or promised to those who may come, and P5 puts the first ahead. A cure must bound what one network may hold, which needs credit that the budget backs.

## What it left

- A stranger keeps out newcomers from its own /24 or /48, and from any other that holds a sixty-fourth of the budget.
- One with 16 networks keeps out everybody. By the arithmetic, about ten are enough. So is one, if the others already hold an eighth.
- Connections that hold under 2 KiB are charged to nobody. It takes 65,536 of them to fill that eighth of the default budget.
- Moves between gateways are refused by the whole, as before.
