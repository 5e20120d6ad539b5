// One transfer: what it moved, by the node's postings, and what has become of the hold or the mandate that it made.

import { isDenial } from "./access.js";
import { Problem, read } from "./api.js";
import { accountLink, blockLink, code, element, grouped, link, moment } from "./page.js";
import { shown } from "./reference.js";

const STAGES = {
  unknown: ["", "Unknown here, which does not mean unpaid. It may be old, have another expiry, or be on its way through another node."],
  pending: ["pending", "Pending: accepted here, and in no block yet"],
  ordered: ["ordered", "Ordered: final, and not yet executed"],
  executed: ["executed", "Executed: its root is not yet committed"],
  settled: ["settled", "Settled: executed, and its root is committed"],
};

export const stage = (name) => element("span", `light ${STAGES[name][0]}`, STAGES[name][1]);

export const isHold = (to) => to.kind === "hold" || (to.kind === "draw" && to.lasts_ms > 0);

/** `own` is an account that the reader may see, and that the transfer concerns. */
export async function describeReport({ status, transfer, position, receipt }, own) {
  if (!transfer) return { Status: stage(status) };
  const { from, to, id } = transfer;
  return {
    Status: stage(status),
    Kind: kind(to),
    ...(position ? await moved(position, own).catch(untold("Amount")) : { "Signed for": grouped(transfer.amount) }),
    ...(isHold(to) && (await hold(transfer, position))),
    ...(to.cap && (await mandate(to, to.account ?? receipt?.opened, position))),
    Ends: to.kind === "capture" && link(`payment/${to.hold.height}/${to.hold.index}`, `hold ${holdName(to.payer, from, to.hold)}`),
    Concerns: !to.cap && Number.isInteger(to.account) && accountLink(to.account),
    Reference: to.reference && shown(to.reference),
    Fee: receipt ? grouped(receipt.fee) : `at most ${grouped(transfer.fee_limit)}`,
    Position: position && [blockLink(position.height), `, index ${position.index}`],
    Opened: Number.isInteger(receipt?.opened) && accountLink(receipt.opened),
    "Signed by": accountLink(to.by ?? from),
    Id: code(id),
  };
}

function kind(to) {
  if (["cancel", "decline"].includes(to.kind)) return "A cancel: the payment with this id was not made";
  return to.kind === "draw" && isHold(to) ? "hold, by a mandate" : to.kind?.replaceAll("_", " ");
}

/** A part that the node withholds is named as such, and the rest of the page is still shown. */
const untold = (name) => (error) => ({ [name]: `Not known: ${error instanceof Problem ? error.message : "the node is not answering"}.` });

async function moved({ height, index }, own) {
  const path = `entries?height=${height}&index=${index}&limit=1`;
  const { entries } = await read(path).catch((error) => (isDenial(error) ? read(`${path}&account=${own}`) : Promise.reject(error)));
  const entry = entries.find(({ receipt: { position } }) => position.height === height && position.index === index);
  if (!entry) return { Amount: `Nothing was paid to or from account ${own}` };
  const payments = entry.postings.filter((posting) => posting.kind === "payment");
  if (payments.length === 0) return { Amount: "Nothing was paid" };
  const leg = ({ to, amount }) => element("li", "", `${grouped(amount)} to `, accountLink(to));
  return {
    Amount: element("b", "", grouped(payments.reduce((sum, { amount }) => sum + BigInt(amount), 0n))),
    From: accountLink(payments[0].from),
    To: payments.length > 1 ? element("ul", "", ...payments.map(leg)) : accountLink(payments[0].to),
  };
}

const holdName = (payer, payee, { height, index }) => `${payer}-${payee}-${height}-${index}`;

/** The account's holds that can still be captured. Only the chain's time ends one. */
export async function openHolds({ height, profile }) {
  if (!profile?.holds.length) return [];
  const { time_ms } = await read(`blocks/${height}`);
  return profile.holds.filter(({ until }) => until >= time_ms);
}

async function hold({ from, to, amount }, position) {
  const [payer, payee] = to.kind === "draw" ? [to.payer, from] : [from, to.to];
  async function state() {
    const holds = await openHolds(await read(`accounts/${payer}?min_height=${position.height}`));
    const open = holds.find(({ hold }) => hold === holdName(payer, payee, position));
    return { "Hold now": open ? `Open until ${moment(open.until)}` : "Ended: it was captured, or has lapsed. A capture is a transfer of its own." };
  }
  return {
    "Set aside": [`${grouped(amount)} of `, accountLink(payer), " for ", accountLink(payee), `, for ${seconds(to.lasts_ms)}`],
    ...(position && (await state().catch(untold("Hold now")))),
  };
}

const seconds = (ms) => `${(ms / 1000).toLocaleString("en")} s`;

export const allowance = ({ to, cap, period_ms }) => [accountLink(to), ` may draw ${grouped(cap)} per ${seconds(period_ms)}`];

async function mandate(terms, payer, position) {
  async function state() {
    const now = await read(`accounts/${payer}/mandates/${terms.to}?min_height=${position.height}`);
    return { "Mandate now": now.mandate ? [...allowance(now.mandate), `, and has ${grouped(now.left)} left`] : "None: it was revoked, or has ended" };
  }
  const isOpened = Number.isInteger(payer);
  const whose = isOpened ? accountLink(payer) : "a new account";
  const given = `${grouped(terms.cap)} per ${seconds(terms.period_ms)}`;
  return {
    ...(terms.cap === "0" ? { Revoked: ["The mandate of ", whose, " for ", accountLink(terms.to)] } : { Gave: ["A mandate of ", whose, " for ", accountLink(terms.to), `: ${given}`] }),
    ...(position && isOpened && (await state().catch(untold("Mandate now")))),
  };
}
