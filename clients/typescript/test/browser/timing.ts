// Times a page and the Rust client in turn, against one gateway. It takes the path of `moorline`, with the example `timing` beside it.

import { execFileSync } from "node:child_process";
import { dirname, join } from "node:path";
import { Lab } from "./lab.js";
import type * as Players from "./players.js";
import type * as Timed from "./timed.js";

await Lab.play(async (lab) => {
  const [gateway, page] = await Promise.all([lab.loneGateway(), lab.page()]);
  await page.module<typeof Players>("players.js")("trust", lab.hash);
  const call = page.module<typeof Timed>("timed.js");
  for (let round = 0; round < 3; round++) {
    const lines = [
      await call("speed", gateway.url, 64, 1000, 0, 1800),
      await call("speed", gateway.url, 60_000, 20, 250, 4),
    ];
    console.log(["Chromium", ...lines.flat(), "Rust"].join("\n"));
    const rust = join(dirname(lab.moorline), "examples/timing");
    execFileSync(rust, [gateway.address, "cert.pem"], { cwd: lab.folder, stdio: "inherit", timeout: 60_000 });
  }
});
