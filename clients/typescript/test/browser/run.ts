// Pages and a Rust player share a room on a cluster of three, through faults. Only what they said and heard is checked.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { type Gateway, Lab, type Page, until } from "./lab.js";
import type * as Players from "./players.js";

const ROOM = "7";
const PERIOD = 100;
const SPEAKERS = ["a", "b", "c"];

/** `rust` has no word of where its own messages are in the order, so its `order` lacks them. */
function check(stories: Record<string, Players.Story>): void {
  const order = stories.listener?.order ?? [];
  const said = Object.values(stories).flatMap((story) => story.said);
  assert.equal(order.length, said.length, "the room has what was said, and no more");
  for (const [name, story] of Object.entries(stories)) {
    const isOwn = (line: string) => line.startsWith(`${name}: `);
    assert.deepEqual(
      order.filter(isOwn),
      story.said.map((words) => `${name}: ${words}`),
      `${name} is heard once, in order`,
    );
    assert.deepEqual(
      story.order,
      order.filter((line) => name !== "rust" || !isOwn(line)),
      `${name} hears the one order`,
    );
    const bad = story.others.filter((type) => !["joined", "left", "away", "back", "ended"].includes(type));
    assert.deepEqual(bad, [], `${name} has no gap, and all of its messages are confirmed`);
  }
}

const passed = (what: string) => console.log(`${(performance.now() / 1000).toFixed(1).padStart(5)} s  ${what}`);

type Faults = (playGoesOn: (when: string) => Promise<void>) => Promise<void>;

async function converse(lab: Lab, page: Page, gateways: Gateway[], faults: Faults): Promise<void> {
  const call = page.module<typeof Players>("players.js");
  const urls = gateways.map(({ url }) => url);
  // Each gateway has a page that speaks. The first also has the Rust player, and a page that only listens.
  await call("enter", "listener", urls, ROOM);
  const servers = gateways.map(({ address }) => address).join();
  const rust = lab.spawn(
    "rust",
    lab.moorline,
    `room ${ROOM} --player rust --server ${servers} --pin cert.pem --history --stay --timeout 90s`.split(" "),
    [0, 1],
  );
  const rusts: Players.Story = { said: [], order: [], others: [], answers: 0 };
  createInterface(rust.stdout ?? assert.fail()).on("line", (line) => rusts.order.push(line));
  const speaking = setInterval(() => {
    rusts.said.push(`é${rusts.said.length}`);
    rust.stdin?.write(`${rusts.said.at(-1) ?? ""}\n`);
  }, PERIOD);
  for (const [at, name] of SPEAKERS.entries())
    await call("enter", name, [...urls.slice(at), ...urls.slice(0, at)], ROOM, PERIOD);

  const stories = async (): Promise<Record<string, Players.Story>> => ({
    ...(await call("stories")),
    rust: structuredClone(rusts),
  });
  const allHear = (earlier: Record<string, Players.Story>, more: number) => (now: Players.Story, name: string) =>
    Object.entries(earlier).every(([speaker, { said }]) => {
      if (speaker === "listener" || (name === "rust" && speaker === name)) return true;
      return now.order.includes(`${speaker}: é${said.length - 1 + more}`);
    });
  /** Everybody hears something that each has said since this call, and requests are answered. */
  const playGoesOn = async (when: string) => {
    const earlier = await stories();
    await until(`play goes on ${when}`, async () => {
      const isAnswered = (story: Players.Story, name: string) =>
        !SPEAKERS.includes(name) || story.answers > (earlier[name]?.answers ?? 0) + 1;
      return Object.entries(await stories()).every(
        ([name, story]) => allHear(earlier, 5)(story, name) && isAnswered(story, name),
      );
    });
    passed(`play goes on ${when}, with pauses in ms of ${JSON.stringify(await call("takePauses"))}`);
  };
  await playGoesOn("at first");
  await faults(playGoesOn);

  clearInterval(speaking);
  await call("fallSilent");
  const last = await stories();
  await until("all is heard", async () =>
    Object.entries(await stories()).every(([name, story]) => allHear(last, 0)(story, name)),
  );
  const pages = await call("close");
  rust.kill("SIGTERM");
  assert.deepEqual(await once(rust, "close", { signal: AbortSignal.timeout(60_000) }), [0, null]);

  const record: Record<string, Players.Story> = { ...pages, rust: rusts };
  check(record);
  for (const name of ["listener", ...SPEAKERS]) assert(record[name]?.others.includes("back"), `${name} has resumed`);
  // The check must be able to fail.
  for (const lie of [
    (order: string[]) => order.pop(),
    (order: string[]) => order.push(...order.slice(-1)),
    (order: string[]) => order.push(...order.splice(-2, 1)),
  ]) {
    const forged = structuredClone(record);
    lie(forged.a?.order ?? []);
    assert.throws(() => check(forged));
  }
  passed(`${record.a?.order.length ?? 0} messages were heard once and in order`);
}

await Lab.play(async (lab) => {
  const [gateways, page] = await Promise.all([lab.cluster(), lab.page()]);
  const call = page.module<typeof Players>("players.js");
  await call("trust", lab.hash);
  const urls = gateways.map(({ url }) => url);
  await call("features", urls);
  passed("requests, presence, history, limits and a second device");
  await call("closedInLogin", urls);
  passed("a close with a code, in the login");

  await converse(lab, page, gateways, async (playGoesOn) => {
    const [first, second, third] = gateways;
    await first.end("SIGKILL");
    await playGoesOn("after a gateway's kill");
    first.start();
    await first.ready();

    second.process.kill("SIGSTOP");
    await playGoesOn("while a gateway is frozen");
    await second.end("SIGKILL");
    second.start();
    await second.ready();

    // The pages wake to find their gateway gone.
    const browser = -(page.browser.pid ?? assert.fail());
    process.kill(browser, "SIGSTOP");
    await third.end("SIGKILL");
    third.start();
    await third.ready();
    process.kill(browser, "SIGCONT");
    await playGoesOn("after the browser's suspend");

    await first.end("SIGTERM");
    await playGoesOn("after a gateway's drain");
  });
  await Promise.all(gateways.slice(1).map((gateway) => gateway.end("SIGKILL")));

  const lone = await lab.loneGateway();
  await converse(lab, page, [lone], async (playGoesOn) => {
    await lone.deploy();
    await playGoesOn("after a lone gateway's take-over");
  });
  assert.deepEqual(page.uncaught, []);
});
