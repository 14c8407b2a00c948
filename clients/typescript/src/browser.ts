// The only I/O: WebTransport, the clock and timers.

import type { Bytes } from "./rules/events.js";
import type { Host, Link, LinkEvents, Stream, StreamEvents } from "./rules/host.js";
import { CODE_LATER } from "./rules/wire.js";

/** `setTimeout` takes a longer delay for none. */
const DELAY_MAX = 2 ** 31 - 1;
const HINTS = ["online", "pageshow", "visibilitychange", "resume"];

const ignore = () => undefined;

export class Browser implements Host {
  #lead = Date.now() - performance.now();
  #slept = 0;

  constructor(private readonly options: WebTransportOptions) {}

  /** `performance.now` may stand still in a suspend, and `Date.now` may be set back. */
  now(): number {
    const now = performance.now();
    const lead = Date.now() - now;
    if (lead - this.#lead > 1000) this.#slept += lead - this.#lead;
    this.#lead = lead;
    return Math.floor(now + this.#slept);
  }

  random(): number {
    return Math.random();
  }

  after(delay: number, then: () => void): () => void {
    const timer = setTimeout(then, Math.min(Math.ceil(delay), DELAY_MAX));
    return () => clearTimeout(timer);
  }

  watch(hint: () => void): () => void {
    const watching = new AbortController();
    // Capturing brings the document's events too, and a worker has no document.
    for (const type of HINTS) addEventListener(type, hint, { capture: true, signal: watching.signal });
    return () => watching.abort();
  }

  dial(url: string, events: LinkEvents): Link {
    return new WebLink(new WebTransport(url, this.options), events);
  }
}

class WebLink implements Link {
  isClosed = false;

  constructor(
    readonly transport: WebTransport,
    events: LinkEvents,
  ) {
    const onClosed = (reason: string, code?: number) => {
      if (this.isClosed) return;
      this.isClosed = true;
      events.onClosed(reason, code);
    };
    transport.ready.then(
      () => {
        if (!this.isClosed) events.onReady();
      },
      (error: unknown) => onClosed(String(error)),
    );
    transport.closed.then(
      ({ reason = "", closeCode }) => onClosed(reason || "the gateway closed the connection", closeCode),
      (error: unknown) => onClosed(String(error)),
    );
  }

  open(events: StreamEvents): Stream {
    return new WebStream(this, events);
  }

  close(): void {
    if (!this.isClosed) this.transport.close();
    this.isClosed = true;
  }
}

interface Halves {
  reader: ReadableStreamDefaultReader<Uint8Array>;
  writer: WritableStreamDefaultWriter<Uint8Array>;
}

class WebStream implements Stream {
  sending: Stream["sending"] = "ready";
  readonly #halves: Promise<Halves>;
  #isFinished = false;
  #isReleased = false;
  #resume: (() => void) | undefined;

  constructor(
    private readonly link: WebLink,
    private readonly events: StreamEvents,
  ) {
    this.#halves = link.transport
      .createBidirectionalStream()
      .then(({ readable, writable }) => ({ reader: readable.getReader(), writer: writable.getWriter() }));
    this.#halves.then(({ writer }) => writer.closed).catch(() => this.#setSending("stopped"));
    void this.#read();
  }

  get #isWanted(): boolean {
    return !this.#isReleased && !this.link.isClosed;
  }

  write(bytes: Bytes, isLast = false): void {
    [this.sending, this.#isFinished] = ["busy", isLast];
    this.#halves
      .then(({ writer }) =>
        isLast ? Promise.all([writer.write(bytes), writer.close()]).then(ignore) : writer.write(bytes),
      )
      .then(
        () => this.#setSending("ready"),
        () => this.#setSending("stopped"),
      );
  }

  resume(): void {
    this.#resume?.();
    this.#resume = undefined;
  }

  release(): void {
    this.#giveUp(false);
  }

  abandon(): void {
    this.#giveUp(true);
  }

  #giveUp(stops: boolean): void {
    if (!this.#isWanted) return;
    this.#isReleased = true;
    this.resume();
    if (!stops && this.#isFinished) return;
    this.#halves.then(({ reader, writer }) => {
      writer.abort().catch(ignore);
      if (stops) reader.cancel().catch(ignore);
    }, ignore);
  }

  #setSending(state: Stream["sending"]): void {
    if (this.sending !== "stopped") this.sending = state;
    if (this.#isWanted) this.events.onSendChanged?.();
  }

  /** It reads on after a release, since a stream counts against the limit until its end has been read. */
  async #read(): Promise<void> {
    const halves = await this.#halves.catch(ignore);
    for (;;) {
      let piece: Uint8Array | undefined;
      let code = halves ? undefined : CODE_LATER;
      try {
        piece = (await (await this.#halves).reader.read()).value;
      } catch (error) {
        const { source, streamErrorCode } = (error ?? {}) as Partial<WebTransportError>;
        // Streams fail before `closed` settles, and only that has the gateway's code.
        if (source === "session") return;
        code ??= streamErrorCode ?? undefined;
      }
      if (!piece) {
        if (this.#isWanted) this.events.onEnd(code);
        return;
      }
      if (this.#isWanted && !this.events.onData(piece)) await new Promise<void>((resume) => (this.#resume = resume));
    }
  }
}
