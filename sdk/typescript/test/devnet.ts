import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { fileURLToPath } from "node:url";
import { Folder } from "tollway";

export const ROOT = fileURLToPath(new URL("../../../..", import.meta.url));
export const BALANCE = 1_000_000n;

export const PROGRAM = process.env.TOLLWAY_PROGRAM ?? join(ROOT, "target/debug/tollway");
const NODES = 4;
const [FIRST_GUARD, FIRST_PORT, SLOT_PORTS, SLOTS] = [11_500, 12_000, 50, 400];

/** A private network, which runs until the file's tests have ended. `page` may call it from a browser. */
export async function devnet(
  page?: string,
  { followers = 0, blockIntervalMs = 500 } = {},
): Promise<Folder> {
  const root = mkdtempSync(join(tmpdir(), "tollway-"));
  const dir = ["--dir", join(root, "network")] as const;
  const port = await freePorts(2 * (NODES + followers));
  const shape = `--followers ${followers} --block-interval-ms ${blockIntervalMs}`;
  const options = `--private --accounts 50 --burn-us 0 --base-port ${port} ${shape}`;
  execFileSync(PROGRAM, ["init", ...dir, ...options.split(" ")], { stdio: "ignore" });
  for (let node = 0; page && node < NODES; node++) {
    const path = join(dir[1], `node-${node}/node.toml`);
    const listed = `browser_origins = ["${page}"]`;
    writeFileSync(path, readFileSync(path, "utf8").replace(/^browser_origins = .*/m, listed));
  }
  const child = spawn(PROGRAM, ["devnet", ...dir], { stdio: ["ignore", "pipe", "inherit"] });
  const ended = once(child, "exit");
  after(async () => {
    child.kill();
    await ended;
    rmSync(root, { recursive: true });
  });
  await Promise.race([once(child.stdout, "data"), ended]);
  if (child.exitCode !== null) throw new Error("the network did not start");
  return new Folder(dir[1]);
}

/** Claims a slot until this process ends, by listening on its guard, as `crates/rig/src/local/ports.rs` does. */
export async function freePorts(count: number): Promise<number> {
  const slot = randomInt(SLOTS);
  const first = FIRST_PORT + slot * SLOT_PORTS;
  try {
    const guard = createServer().listen(FIRST_GUARD + slot, "127.0.0.1");
    await once(guard, "listening");
    guard.unref();
    for (let port = first; port < first + count; port++) {
      const server = createServer().listen(port, "127.0.0.1");
      await once(server, "listening");
      await once(server.close(), "close");
    }
    return first;
  } catch {
    return freePorts(count);
  }
}
