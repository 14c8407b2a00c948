# Peers wait for memory: built, and taken back

## The problem

Each connection had 32 MiB of credit, returned on receipt. Once unread bytes or our own backlog had spent the budget, the largest holders were ended: 309 of 400
talkers in a surge on 1 MiB ([known-44](bugs/known-44-full-budget-ends-streams.md)). [An earlier try](one-score.md) at holding credit back had deadlocked on half messages.

## Why it was taken back

It cured the surge, and pauses of 90 s. But it put silent waits in place of an error, and those are worse.

| Find | What became of it |
|---|---|
| [Tasks that read their streams in order hung](bugs/readers-in-order-hang-on-a-full-budget.md) (budgets-1) | Mended, except for a connection that holds half of the budget, which was then made to end. |
| [The line for memory deadlocked](bugs/budgets-3-line-for-memory-stands-still.md) | Mended, and then it moved one connection at a time. On 1 MiB, 40 phones still waited all 18 s of the run in 3 of 3 variants. 200 phones on 6 MiB waited 0.8 s. The old code ends 14 of the 40, and the rest wait 0.15 s. |
| Refused packets ended quinn's connections (budgets-4) | Not mended. Probably its probes back off past the idle timeout. |
| 240 MiB were held on a budget of 16 (budgets-5) | Not mended. A move between workers forgot the loan, so the next connection got one too. The first row's mend caused it. |
| Uploaders to a paused application were still ended (budgets-6) | Not traced. Its finder guesses that gaps which our refusals made were held against them. |

A model that tested the budget from outside found all five. The design's last form is the commit "Serve somebody whenever the line for memory is deadlocked". The scripts are in
"Keep the scripts that broke waiting for memory".

40 phones with three half messages of up to 64 KB each need several times 1 MiB, so most must wait or end. A next try needs a bound on every wait, with an error behind it, and so must
ask the application whether it has paused. Our own backlog needs no such question, and could be made to wait by itself. We would use credit alone, with no refusals, and keep each debt in its connection. [That was built](our-own-backlog.md), and needed no debts. The rest of this entry describes the design as it was.

## The options

Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| Reserve every byte of credit, and refuse a phone whose first window finds no room | 500,000 phones get 2 KiB each. Credit cannot be taken back, so a thousand phones that once uploaded a photo would pin every later upload to that. A stranger could spend the budget without sending a byte. It does nothing about the credit that 0.2.0 gave. |
| Only refuse packets | To a sender that is loss. It repeats them for as long as the application pauses, and most stacks give up on such a path. |
| Refuse by stream, so that one message of each connection can finish | The sender chooses what to repeat. Its window fills with the refused frames, and the favoured stream never gets a turn. |
| Only hold credit back | 64 KiB for each of 50,000 phones is three times the budget. |
| **Little credit until it is used, loans for half messages, and refusal for the rest** | Built, from the commit "Make peers wait for memory, and end no stream for it". Its `memory/README.md` has the rules. |

## Wrong guesses

- **That a byte of credit is a byte of memory.** Hundreds of buffers grow in step, from 8 to 16 KiB at once: 10.7 MB on a budget of 8.4. Credit now counts double, and a refusal counts the buffer's real growth.
- **That loans could stay within the budget.** Two workers each lent a part of what a borrower needed, neither could finish, and both were taken for hoarders. One borrower of each worker may now pass the budget.
- **That a connection with bytes ready to read needs no loan.** That was landed, and [hung tasks that read their streams in order](bugs/readers-in-order-hang-on-a-full-budget.md).
- **That a narrow window could be renewed at its half.** A download of 1 MiB then waited for credit once. It is renewed at each quarter.

Crowd seed 179951122300000 then showed an older fault. A reader counted as stopped if we sent it nothing new, even while it acknowledged 150 KB a second and only its share of our budget
held us back. Acknowledged bytes now count too.

The simulator's checker had three rules that this changed, and that are restored. It took every connection to begin with `connection_window`, demanded an ACK for every packet, and let no unread stream hold up its siblings. It was made to allow each
where it already allowed the connection to be ended for memory, and nowhere else.

## Cost

In simulated time, from the least credit against the old 32 MiB, at a round trip of 100 ms. At 2 ms the pairs are equal too.

| Upload | Before, ms | After, ms |
|---|---|---|
| 100 KB | 365 | 365 |
| 1 MiB | 764 | 764 |
| 40 MiB | 1,669 | 1,669 |
| 100 streams of 20 KB | 794 | 794 |

Nothing is reserved at admission, so as many phones get in, and a connection is no larger. A phone of a crowded gateway gets a MAX_DATA frame for each 16 to 32 KiB that it sends.
All uploads together have a quarter of the budget in flight, which at 100 ms is 20 Gbit/s by default.

A spent budget is slow. With 1% loss and 8 MiB, 40 peers whose half messages could fill it 2.5 times delivered 58 MB in 18 s, or in 23 s with the old credit. One peer can wait for seconds meanwhile.

## What it left

- A connection within 16 KiB is never slowed, so very many can pass the budget, as before.
- A connection that holds half of the budget and waits 5 s for more is ended. It may only have paused, but a silent stall is worse.
- Other stacks and 0.2.0 do not know our notice (budgets-4). A model that tested this lost 10 of 60 quinn phones to the idle timeout in a pause of 40 s on 2 MiB, and 50 of 60 phones built before the notice.
  Letting one packet in now and then would cure that, and unbound the memory. It was not tried.
- A peer that has sent less than a window and no FIN to a paused application looks like one that never finishes, and can be ended for a connection that is read.
- Tens of thousands of small half messages still keep newcomers out (known-31). They are the same bytes as quiet peers of a paused application, so making room would end established streams for newcomers.
  Only their addresses could tell them apart. That was not built.
