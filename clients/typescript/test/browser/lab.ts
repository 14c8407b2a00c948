// A cluster on loopback, and a page in headless Chromium that has the packed package.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn, type SpawnOptions } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, openSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import type { Readable, Writable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const HOST = "127.0.0.1";
const PATIENCE = 90_000;
const CHROMIUM_FLAGS = [
  ..."--headless --disable-gpu --disable-quic --no-first-run --remote-debugging-pipe --no-proxy-server".split(" "),
  ..."--disable-background-networking --disable-component-update --disable-sync".split(" "),
  `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE ${HOST}`,
  // Chromium does not start as root with its sandbox.
  ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
];
const here = (path: string) => fileURLToPath(new URL(path, import.meta.url));

export async function until(what: string, isSo: () => boolean | Promise<boolean>): Promise<void> {
  const began = performance.now();
  while (!(await isSo())) {
    assert(performance.now() - began < PATIENCE, `it has not come to pass that ${what}`);
    await sleep(20);
  }
}

const hasEnded = (child: ChildProcess) => (child.exitCode ?? child.signalCode) !== null;

/** Below the range from which the system gives ports to others. */
async function freePort(): Promise<number> {
  for (;;) {
    const [port, udp, tcp] = [10_000 + Math.floor(Math.random() * 20_000), createSocket("udp4"), createServer()];
    const bound = await Promise.allSettled([
      once(udp.bind(port, HOST), "listening"),
      once(tcp.listen(port, HOST), "listening"),
    ]);
    await Promise.all([new Promise<void>((closed) => udp.close(closed)), new Promise((closed) => tcp.close(closed))]);
    if (bound.every(({ status }) => status === "fulfilled")) return port;
  }
}

export class Gateway {
  process: ChildProcess;

  constructor(
    private readonly lab: Lab,
    readonly address: string,
    private readonly flags: string,
  ) {
    this.process = this.start();
  }

  get url(): string {
    return `https://${this.address}/harbor`;
  }

  start(more = ""): ChildProcess {
    const { lab, address } = this;
    const flags = `--listen ${address} --metrics ${address} --secret-file keyring --state-dir state-${address} --workers 1 --no-pin --datapath udp`;
    const command = `gateway ${flags} --webtransport --origin ${lab.origin} ${this.flags} ${more}`;
    return (this.process = lab.spawn(address, lab.moorline, command.trim().split(/ +/)));
  }

  async end(signal: NodeJS.Signals): Promise<void> {
    this.process.kill(signal);
    await until("the gateway has ended", () => hasEnded(this.process));
  }

  async deploy(): Promise<void> {
    const old = this.process;
    this.start("--take-over");
    await until("the gateway has handed over", () => hasEnded(old));
    await this.ready();
  }

  ready(): Promise<void> {
    const isReady = () =>
      fetch(`http://${this.address}/readyz`, { signal: AbortSignal.timeout(5000) }).then(
        ({ ok }) => ok,
        () => false,
      );
    return until(`${this.address} is ready`, isReady);
  }
}

/** Calls the exports of a module in the page, by Chromium's DevTools protocol. */
export class Page {
  readonly #input: Writable;
  readonly #replies = new Map<number, { result?: unknown; error?: unknown }>();
  readonly #arrivals = new EventTarget();
  /** Exceptions and rejections that nothing in the page has handled. */
  readonly uncaught: string[] = [];
  #count = 0;
  #sessionId: string | undefined;

  constructor(readonly browser: ChildProcess) {
    this.#input = browser.stdio[3] as Writable;
    let partial = "";
    (browser.stdio[4] as Readable).setEncoding("utf8").on("data", (piece: string) => {
      const messages = (partial + piece).split("\0");
      partial = messages.pop() ?? "";
      for (const json of messages) {
        const message = JSON.parse(json) as { id?: number; method?: string; result?: unknown };
        if (message.method === "Runtime.exceptionThrown") this.uncaught.push(json);
        if (message.id === undefined) continue;
        this.#replies.set(message.id, message);
        this.#arrivals.dispatchEvent(new Event(String(message.id)));
      }
    });
  }

  async command<Result>(method: string, params: object = {}): Promise<Result> {
    const id = ++this.#count;
    this.#input.write(`${JSON.stringify({ id, method, params, sessionId: this.#sessionId })}\0`);
    await once(this.#arrivals, String(id), { signal: AbortSignal.timeout(PATIENCE) }).catch(() => {
      assert.fail(`the page has not answered ${JSON.stringify(params)}`);
    });
    const { result, error } = this.#replies.get(id) ?? {};
    this.#replies.delete(id);
    assert.equal(error, undefined);
    return result as Result;
  }

  async open(url: string): Promise<void> {
    const { targetId } = await this.command<{ targetId: string }>("Target.createTarget", { url: "about:blank" });
    this.#sessionId = (
      await this.command<{ sessionId: string }>("Target.attachToTarget", { targetId, flatten: true })
    ).sessionId;
    await this.command("Runtime.enable");
    await this.command("Page.navigate", { url });
    await until("the page has loaded", async () => (await this.evaluate("document.title")) === "rooms");
  }

  async evaluate(expression: string): Promise<unknown> {
    type Outcome = { result: { value: unknown }; exceptionDetails?: { exception: { description: string } } };
    const outcome = await this.command<Outcome>("Runtime.evaluate", {
      expression,
      awaitPromise: true,
      returnByValue: true,
    });
    if (outcome.exceptionDetails) assert.fail(outcome.exceptionDetails.exception.description);
    return outcome.result.value;
  }

  module<Module>(file: string) {
    type Call<Name extends keyof Module> = Extract<Module[Name], (...values: never[]) => unknown>;
    return <Name extends keyof Module & string>(name: Name, ...values: Parameters<Call<Name>>) => {
      const expression = `import("/${file}").then((module) => module.${name}(...${JSON.stringify(values)}))`;
      return this.evaluate(expression) as Promise<Awaited<ReturnType<Call<Name>>>>;
    };
  }
}

export class Lab {
  readonly folder = mkdtempSync(join(tmpdir(), "moorline-rooms-"));
  /** npm runs its scripts in the package's folder, and says where it was called. */
  readonly moorline = resolve(
    process.env.INIT_CWD ?? ".",
    process.argv[2] ?? here("../../../../target/debug/moorline"),
  );
  readonly hash = this.run("cert --browser").trim().split(/\s/).at(-1) ?? "";
  origin = "";
  readonly #children: ChildProcess[] = [];

  /** Plays a scene, and ends this process and all that it has started. */
  static async play(scene: (lab: Lab) => Promise<void>): Promise<never> {
    const lab = new Lab();
    process.on("exit", (code) => lab.#end(code));
    for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
    lab.run("keys create keyring");
    await lab.#serve();
    await scene(lab);
    process.exit(0);
  }

  run(command: string): string {
    return execFileSync(this.moorline, command.split(" "), { cwd: this.folder, encoding: "utf8", stdio: "pipe" });
  }

  spawn(name: string, program: string, words: string[], pipes: number[] = []): ChildProcess {
    const log = openSync(join(this.folder, `${name}.log`), "a");
    const stdio: SpawnOptions["stdio"] = ["ignore", log, log];
    for (const pipe of pipes) stdio[pipe] = "pipe";
    const child = spawn(program, words, { cwd: this.folder, stdio, detached: true });
    this.#children.push(child);
    return child;
  }

  async loneGateway(): Promise<Gateway> {
    const gateway = new Gateway(this, `${HOST}:${await freePort()}`, "");
    await gateway.ready();
    return gateway;
  }

  async cluster(): Promise<[Gateway, Gateway, Gateway]> {
    const ports = new Set<number>();
    while (ports.size < 3) ports.add(await freePort());
    const addresses = [...ports].map((port) => `${HOST}:${port}`);
    // So a drain ends only if the pages leave by themselves.
    const flags = `--cluster --no-shared-address --drain-timeout 1h ${addresses.map((address) => `--join ${address}`).join(" ")}`;
    const gateways = addresses.map((address) => new Gateway(this, address, flags));
    for (const { address } of gateways) {
      await until(`${address} is up`, () =>
        fetch(`http://${address}/readyz`).then(
          () => true,
          () => false,
        ),
      );
    }
    this.run(`cluster init ${addresses[0] ?? ""} --secret-file keyring`);
    for (const gateway of gateways) await gateway.ready();
    return gateways as [Gateway, Gateway, Gateway];
  }

  async page(): Promise<Page> {
    const flags = [...CHROMIUM_FLAGS, `--user-data-dir=${join(this.folder, "profile")}`, "about:blank"];
    const page = new Page(this.spawn("chromium", "chromium", flags, [3, 4]));
    await page.open(this.origin);
    return page;
  }

  /** The page gets the package as `npm pack` makes it, by the entry that its manifest names. */
  async #serve(): Promise<void> {
    const packed = execFileSync("npm", ["pack", "--silent", "--ignore-scripts", here("../..")], { cwd: this.folder });
    execFileSync("tar", ["-xf", packed.toString().trim()], { cwd: this.folder });
    const manifest = readFileSync(join(this.folder, "package/package.json"), "utf8");
    const { name, exports } = JSON.parse(manifest) as { name: string; exports: { ".": { default: string } } };
    const map = JSON.stringify({ imports: { [name]: `/package/${exports["."].default}` } });
    const server = createServer(({ url = "/" }, response) => {
      const isScript = url.endsWith(".js");
      response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
      // For a finer clock.
      response.setHeader("cross-origin-opener-policy", "same-origin");
      response.setHeader("cross-origin-embedder-policy", "require-corp");
      const file = url.startsWith("/package/") ? join(this.folder, url) : here(`.${url}`);
      response.end(
        isScript ? readFileSync(file) : `<!doctype html><script type="importmap">${map}</script><title>rooms</title>`,
      );
    });
    await once(server.listen(0, HOST), "listening");
    this.origin = `http://${HOST}:${(server.address() as AddressInfo).port}`;
  }

  #end(code: number): void {
    for (const child of this.#children) {
      if (child.pid && !hasEnded(child)) process.kill(-child.pid, "SIGKILL");
    }
    for (const log of readdirSync(this.folder).filter((file) => code !== 0 && file.endsWith(".log"))) {
      console.error(`== ${log}\n${readFileSync(join(this.folder, log), "utf8").slice(-2000)}`);
    }
    rmSync(this.folder, { recursive: true, force: true, maxRetries: 10 });
  }
}
