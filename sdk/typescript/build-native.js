// Builds the Rust client for this machine, as dist/tollway.node.

import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync } from "node:fs";

const command = "build --release --locked --message-format json-render-diagnostics";
const printed = execFileSync("cargo", command.split(" "), {
  cwd: "native",
  encoding: "utf8",
  maxBuffer: Infinity,
  stdio: ["ignore", "pipe", "inherit"],
});
const messages = printed
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));
const library = messages.find((message) => message.target?.name === "tollway_binding_node");
mkdirSync("dist", { recursive: true });
copyFileSync(library.filenames[0], "dist/tollway.node");
