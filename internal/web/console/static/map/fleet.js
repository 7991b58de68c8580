// What moves on the map: the night, the satellites, and their contacts with the stations.

import { get, list, poll } from '../api.js';
import * as ol from '../generated/ol.js';
import { isFlown, live, now, seconds, stamp, stationOf, tick } from '../live.js';
import { colour, satelliteName } from '../words.js';
import { fill, lettering, stroke } from './ground.js';
import { between, circle, night, range, reachM } from './sphere.js';

const ink = { sea: '#091521', idle: '#93a9bf', lost: '#ff6b6b', hot: '#ffb454', pick: '#ffffff' };
const widestAngleDeg = 45;

const marker = image => new ol.Style({ image });
const dot = colour => marker(new ol.Circle({ radius: 2, fill: fill(colour) }));
export const ring = (colour, radius, width) => marker(new ol.Circle({ radius, stroke: stroke(colour, width) }));
const triangle = (radius, inside, edge) => marker(new ol.RegularShape({ points: 3, radius, fill: fill(inside), stroke: stroke(edge) }));
const label = text => new ol.Style({ text: lettering(text, ink.pick, 11) });

const styles = {
  night: new ol.Style({ fill: fill('#00040c50') }), dusk: new ol.Style({ fill: fill('#00040c20') }),
  track: new ol.Style({ stroke: stroke('#ffffff80', 1, [3, 4]) }),
  reach: new ol.Style({ fill: fill('#ffffff10'), stroke: stroke('#ffffff40') }),
  chosen: ring(ink.pick, 6), hot: ring(ink.hot, 6), lost: triangle(6, ink.sea, ink.lost),
  imaging: [dot(ink.idle), dot(ink.pick)], relay: [ring(ink.idle, 2.8), ring(ink.pick, 2.8)], // idle, and in contact
};

// position is where a satellite is at a time, if the tracks reach that far.
function position(tracks, satellite, atS) {
  const steps = (atS - seconds(tracks.from)) / tracks.step_s;
  const track = tracks.satellites[satellite], i = Math.floor(steps);
  return track?.[i] && track[i + 1] && between(track[i], track[i + 1], steps - i);
}

// showFleet returns the fleet as it is drawn. Set followed to mark a satellite.
export function showFleet(atlas, signal) {
  let tracks, passes = [], knownUntilS = 0;
  const fleet = { contacts: [], followed: null, pointed: -1, areContactsKnown: () => now() < knownUntilS };

  poll(signal, 1000, async () => {
    const reachS = tracks ? seconds(tracks.from) + tracks.step_s * (Math.max(...tracks.satellites.map(track => track?.length ?? 0)) - 1) : 0;
    if (reachS >= now() + 3000) return;
    const fresh = await get('tracks');
    if (fresh.satellites.length > live.satellites.length) live.satellites = await list('satellites'); // one has been added
    tracks = fresh;
  });
  poll(signal, 3000, async () => {
    const toS = now() + Math.min(60 + 6 * live.status.speed, 3600);
    [passes, knownUntilS] = [await list('passes', { from: stamp(now()), to: stamp(toS), limit: 5000 }), toS];
    for (const pass of passes) [pass.startS, pass.endS] = [seconds(pass.start), seconds(pass.end)];
  });

  // A nation's own stations and contacts stand out, and contacts that it can't use recede.
  const made = [];
  const stylesOf = nation => {
    const isOurs = nation === live.status.nation, line = percent => new ol.Style({ stroke: stroke(colour(nation, percent)) });
    return made[nation] ??= { station: triangle(isOurs ? 7.5 : 5.5, colour(nation), ink.sea), contact: line(isOurs ? 95 : 28), unusable: line(7) };
  };

  // Close up the night is paler, or the coast would be too dim to aim at.
  const drawNight = atlas.layer(1, ({ project }) => [[new ol.Polygon([night(now()).map(project)]), atlas.metresPerPixel < 3000 ? styles.dusk : styles.night]]);
  const drawFleet = atlas.layer(6, projection => {
    const nowS = now(), positions = tracks ? live.satellites.map(({ satellite }) => position(tracks, satellite, nowS)) : [];
    fleet.contacts = passes.filter(pass => pass.startS <= nowS && nowS < pass.endS && isFlown(pass));
    const speaking = new Set(fleet.contacts.map(contact => contact.satellite));
    const hot = live.lab?.crisis?.running ? live.lab.crisis.satellites : [];
    const station = under(live.stations.map(({ position }) => position));
    fleet.pointed = under(positions);

    // One feature for each style is far cheaper than one for each satellite.
    const drawn = (items, styleOf, shape) => [...Map.groupBy(items, styleOf)].map(([style, group]) => [shape(group), style]);
    return [
      ...drawn(fleet.contacts.filter(({ satellite, station }) => positions[satellite] && stationOf(station)),
        ({ nation, station }) => stylesOf(nation)[stationOf(station).reachable ? 'contact' : 'unusable'],
        group => projection.lines(group.map(({ station, satellite }) => [stationOf(station).position, positions[satellite]]))),
      ...drawn(live.satellites.filter(({ satellite }) => positions[satellite]), ({ kind, satellite }) => styles[kind][+speaking.has(satellite)],
        group => projection.points(group.map(({ satellite }) => positions[satellite]))),
      [projection.points(hot.map(satellite => positions[satellite]).filter(Boolean)), styles.hot],
      ...drawn(live.stations, one => one.reachable ? stylesOf(one.nation).station : styles.lost,
        group => projection.points(group.map(({ position }) => position))),
      station >= 0 && [projection.points([live.stations[station].position]), label(live.stations[station].name)],
      ...[...new Set([fleet.pointed, fleet.followed])].filter(satellite => positions[satellite]).flatMap(satellite => marked(projection, satellite, nowS)),
    ];
  });

  function under(points) {
    if (!atlas.cursor) return -1;
    const { project } = atlas.projection, [x, y] = project(atlas.cursor), within = 7 * atlas.map.getView().getResolution();
    return points.findIndex(point => point && Math.hypot(project(point)[0] - x, project(point)[1] - y) < within);
  }

  // A marked satellite shows its name, its track, and the ground that it could image.
  function marked(projection, satellite, nowS) {
    const track = range(0, 3000, 60).map(aheadS => position(tracks, satellite, nowS + aheadS)).filter(Boolean);
    const { kind, altitude_km } = live.satellites[satellite];
    return [
      [projection.lines([track]), styles.track],
      kind === 'imaging' && [projection.areas([[circle(track[0], reachM(altitude_km * 1000, widestAngleDeg))]]), styles.reach],
      [projection.points([track[0]]), [styles.chosen, label(satelliteName(satellite))]],
    ];
  }

  // At real speed a satellite moves a fifth of a pixel a second on the world's map.
  const calm = matchMedia('(prefers-reduced-motion: reduce)').matches || live.status.speed < 5;
  tick(signal, calm ? 500 : 100, drawFleet);
  tick(signal, 1000, drawNight);
  return fleet;
}
