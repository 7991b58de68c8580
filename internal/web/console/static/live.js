// What every page needs to know: who we are, the fleet, and the mission clock.

import { get, list, poll, query } from './api.js';

const historyLength = 60;
const staleAfterMs = 6000;

export const live = {
  me: null, // null until the nation has said whose the token is
  status: null, satellites: [], stations: [], replicas: [], motions: [], fleetChanges: [],
  rates: [], // for each nation, its orders a wall second, at each of the last polls
  lab: null, // under `boreal up`, for administrators
};

let heardAtMs = 0, stationsAtMs = 0;
let clock = { missionS: 0, atMs: 0, speed: 0 };

// connect reads what the pages need. A nation that can confirm nothing still gives its status, which is enough for the frame and its alarms.
// So if only the rest fails, connect calls onStatusAlone before it throws.
export async function connect(onStatusAlone) {
  const reads = await Promise.allSettled([get('whoami'), list('satellites'), readStations(), readStatus()]);
  const [me, satellites, , status] = reads, failed = reads.find(read => read.reason);
  if (!failed) return [me.value, satellites.value];
  if (!status.reason) onStatusAlone();
  throw failed.reason;
}

export function follow(signal) {
  poll(signal, 1000, readStatus);
  poll(signal, 2000, readStations);
  poll(signal, 5000, async () => { [live.motions, live.fleetChanges] = await Promise.all([list('motions'), list('fleet-changes')]); });
  poll(signal, 30000, async () => { live.replicas = (await list('rosters')).find(({ nation }) => nation === live.status.nation).replicas; });
  poll(signal, 5000, async () => { live.satellites = await list('satellites'); });
}

async function readStations() {
  live.stations = await list('stations');
  stationsAtMs = performance.now();
}

async function readStatus() {
  const status = await get('status');
  const atMs = performance.now();
  if (live.status) {
    const before = orderCounts(live.status);
    orderCounts(status).forEach((count, nation) => {
      const rate = Math.max(0, count - before[nation]) * 1000 / (atMs - heardAtMs);
      live.rates[nation] = [...live.rates[nation] ?? [], rate].slice(-historyLength);
    });
  }
  // Small differences are the network's, and following them would jolt the map.
  const missionS = seconds(status.mission_time);
  if (status.speed !== clock.speed || Math.abs(missionS - now()) > 1 + status.speed / 4) clock = { missionS, atMs, speed: status.speed };
  live.status = status;
  heardAtMs = atMs;
}

function orderCounts(status) {
  const counts = [];
  for (const { nation, feeds } of [status, ...status.partners]) counts[nation] = feeds.orders;
  return counts;
}

export const now = () => clock.missionS + (performance.now() - clock.atMs) / 1000 * clock.speed;
export const isStale = () => performance.now() - heardAtMs > staleAfterMs;
// countReachable gives nothing once that is no longer known.
export const countReachable = stations => performance.now() - stationsAtMs > 2 * staleAfterMs || isStale() ? null : stations.filter(station => station.reachable).length;
export const seconds = text => Date.parse(text) / 1000;
export const stamp = missionS => new Date(Math.floor(missionS) * 1000).toISOString().replace('.000', '');

export const nations = () => Array.from({ length: live.status.partners.length + 1 }, (_, nation) => nation);
export const partner = nation => live.status.partners.find(p => p.nation === nation);
export const linkTo = nation => !partner(nation) ? 'self' : isStale() ? 'unknown' : partner(nation).link;
export const isCutOff = () => live.status.partners.length > 0 && live.status.partners.every(p => p.link === 'none');
export const isSilent = satellite => live.status.silent_satellites?.includes(satellite) ?? false;
// A pass is only a plan. A partner's station that we can't reach may still be flying it.
export const isFlown = pass => !isSilent(pass.satellite) && !live.status.stations_down?.includes(pass.station);
export const mayTask = () => live.me?.role === 'task' || mayAdminister();
export const mayHurry = () => live.me?.urgent ?? false;
// The nation confirms nothing without most of its keepers. Its other stations are spares.
export const keepers = () => live.status.keepers?.stations?.filter(({ role }) => role === 'keeper') ?? [];
export const majorityOf = ({ length }) => Math.floor(length / 2) + 1;
export const mayAdminister = () => live.me?.role === 'administer';

export const address = (page, parameters = {}) => `#${page}?${query(parameters)}`.replace(/\?$/, '');

// remember keeps a page's choices in its address, for reloads and bookmarks.
export const remember = (page, parameters) => history.replaceState(history.state, '', address(page, parameters));

// tick calls draw now and then, for what changes with the clock alone.
export function tick(signal, everyMs, draw) {
  const timer = setInterval(() => document.hidden || draw(), everyMs);
  signal.addEventListener('abort', () => clearInterval(timer));
  draw();
}

// Stations' numbers have gaps once a roster has added or removed one.
export const stationOf = number => live.stations.find(({ station }) => station === number);
