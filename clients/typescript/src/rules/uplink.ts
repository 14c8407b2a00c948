// How far a stream is behind. A browser takes over 100 KB before it makes a writer wait, and a brief message cannot expire there.

/** After so many bytes a member asks for their fates, which shows how long they have taken. */
const SAMPLE_BYTES = 4 << 10;
const ROUND_TRIP_MAX = 1000;

export class Uplink {
  /** The first ticket that the open ASK does not cover, and when that was written. */
  #sample: { until: number; at: number } | undefined;
  #unsampled = 0;
  /** The quickest answer so far. */
  #roundTrip = ROUND_TRIP_MAX;

  /** The stream's JOIN has been written. Its WELCOME is the only answer that cannot have waited behind messages. */
  onJoined(now: number): void {
    this.#sample ??= { until: 0, at: now };
  }

  /** A brief message of `length` bytes has been written. */
  onWritten(length: number): void {
    this.#unsampled += length;
  }

  get wantsAsk(): boolean {
    return !this.#sample && this.#unsampled >= SAMPLE_BYTES;
  }

  onAsked(now: number, until: number): void {
    if (this.wantsAsk) [this.#sample, this.#unsampled] = [{ until, at: now }, 0];
  }

  /** Every ticket before `oldest` has its fate. */
  onDecided(now: number, oldest: number): void {
    if (!this.#sample || oldest < this.#sample.until) return;
    [this.#roundTrip, this.#sample] = [Math.min(this.#roundTrip, now - this.#sample.at), undefined];
  }

  /** How long a message that is written now would wait in the browser, at least. */
  delay(now: number): number {
    return this.#sample ? now - this.#sample.at - this.#roundTrip : 0;
  }
}
