# Rooms on links that lose packets

A model traced these in the simulator. Nothing was changed for them.

## 5% loss

A tester's rooms fell a minute behind with 5% loss and 20 ms of jitter between gateways, and 54 messages were missing when its record ended. Here one gateway of five published to 40 rooms, 50 times a second each for 20 s,
with 5 ms each way.

| Loss | Jitter, ms | Bytes a message | Accepted of 40,000 | All confirmed after, s | Lost |
|---|---|---|---|---|---|
| 0 | 20 | 1,000 | 40,000 | 0.1 | 0 |
| 5% | 0 | 1,000 | 39,635 | 0.8 | 0 |
| 5% | 20 | 100 | 40,000 | 0.3 | 0 |
| 5% | 20 | 1,000 | 16,515 | 4.8 | 0 |

Links use CUBIC, [since Keel yields to a busy sibling](bugs/overload-loses-rooms.md). At that loss and round trip each carries about 200 KB/s, and every publisher may have 64 KiB waiting, so many publishers make a long wait.
The 54 were most likely still waiting. That record was not kept, so this is not shown. `links_that_lose_and_reorder_packets_slow_publishers_down_and_lose_no_message` keeps the scene.

Keel's loss window without its delay window might carry more. It was not built.

## Half of the packets

A link then has a window of two packets, and falls 10 s behind with only twelve rooms. Its gateway is in most of the time, since one answered beat of several is enough. In the longest stall, 48 s, the log had long been on two sound
gateways. But the lossy one was in again and ranked first, so the replica asked there and waited for the hand-over.

| Option | Result |
|---|---|
| Probe a link whenever it makes no progress, and not only when it is silent | The longest stall fell to 23 s, but twelve were over 7 s where two had been. Not kept. |
| Ask the last keeper first | Not built. The lossy gateway would still be invited, and then be home again. |
| A gateway whose links are that lossy goes out | Not built. Loss in a shared switch would put all of them out. |
| It stays in and is home to nothing | The likely cure. A status only rises, and inquiries rely on that, so it needs a way back. Not built. |
