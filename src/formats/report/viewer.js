// Draws the scene that viewer.cpp wrote. It fills the triangles itself, on a plain canvas, so it
// needs no WebGL, and has each pixel's value at hand for the isochrones and for the pointer.
"use strict";
const root = document.getElementById("viewer");
const scene = JSON.parse(root.dataset.scene);
const [menu, cutter, reading, canvas] = root.querySelectorAll("select,input,output,canvas");
const showsAll = document.getElementById("untrusted");
const pen = canvas.getContext("2d");
const { width, height } = canvas;
const LEVELS = 0x3fff, GUESSED = 0x4000, HATCHED = 0x8000;
const EMPTY = -1, CUT = -2;
const SOURCE = 0, FITTED = 1;
const SHAPES = [
  "M0-13l3.2 8.6 9.2.4-7.2 5.7 2.4 8.8L0 5.4l-7.6 5.1 2.4-8.8-7.2-5.7 9.2-.4z",
  "M-4 0a4 4 0 1 0 8 0 4 4 0 1 0-8 0",
  "M0-7l7 7-7 7-7-7z",
  "M-5-5l10 10m0-10-10 10",
].map((path) => new Path2D(path));

const words = (text) => new Uint16Array(Uint8Array.from(atob(text), (c) => c.charCodeAt(0)).buffer);
const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
const clamp = (value, low, high) => Math.min(Math.max(value, low), high);

function decode({ low, high, codes }) {
  const valueOf = (level) => (level ? low + ((high - low) * (level - 1)) / (LEVELS - 1) : NaN);
  return Float64Array.from(words(codes), (code) => valueOf(code & LEVELS));
}

// The surface.

const quads = words(scene.quads);

/** Each vertex takes the mean of its faces' corners, `passes` times over. */
function smoothed(values, passes) {
  if (!passes) return values;
  const sums = new Float64Array(values.length), counts = new Uint8Array(values.length);
  for (let q = 0; q < quads.length; q += 4) {
    let mean = 0;
    for (let i = q; i < q + 4; ++i) mean += values[quads[i]] / 4;
    for (let i = q; i < q + 4; ++i) (sums[quads[i]] += mean), ++counts[quads[i]];
  }
  return smoothed(sums.map((sum, i) => sum / counts[i]), passes - 1);
}

function normalsOf(places) {
  const sums = [0, 1, 2].map((axis) => {
    const u = places[(axis + 1) % 3], v = places[(axis + 2) % 3], sum = new Float64Array(u.length);
    for (let q = 0; q < quads.length; q += 4) {
      const [a, b, c, d] = quads.subarray(q, q + 4);
      const area = (u[c] - u[a]) * (v[d] - v[b]) - (v[c] - v[a]) * (u[d] - u[b]);
      for (const vertex of [a, b, c, d]) sum[vertex] += area;
    }
    return smoothed(sum, 3);
  });
  const sizes = sums[0].map((x, i) => Math.hypot(x, sums[1][i], sums[2][i]) || 1);
  return sums.map((sum) => sum.map((value, i) => value / sizes[i]));
}

const centres = scene.axes.map((axis) => smoothed(decode(axis), 1));
const normals = normalsOf(centres);
// The two sides of a wall of one voxel would otherwise lie in each other.
const places = centres.map((along, axis) => along.map((mm, i) => mm + 0.2 * scene.detail * normals[axis][i]));
const middle = scene.axes.map(({ low, high }) => (low + high) / 2);
const radius = places[0].reduce(
  (most, _, i) => Math.max(most, Math.hypot(...middle.map((mm, axis) => places[axis][i] - mm))), scene.detail);

// The view: right, down and towards the eye, in the grid's axes.

let basis = [[1, 0, 0], [0, 0, -1], [0, -1, 0]];
let zoom = 1;
let layer, values, codes;

function turn(right, down) {
  for (const [axis, angle] of [[0, right], [1, down]]) {
    const cos = Math.cos(angle), sin = Math.sin(angle), flat = basis[axis], deep = basis[2];
    basis[axis] = flat.map((value, i) => cos * value + sin * deep[i]);
    basis[2] = deep.map((value, i) => cos * value - sin * flat[i]);
  }
}

const pixelsPerMm = () => (0.44 * zoom * height) / radius;
const cutDepth = () => radius * (1 - cutter.value / 60);

/** To a column, a row, and a depth in mm. */
function project(point) {
  const [right, down, depth] = basis.map((axis) => dot(axis, point) - dot(axis, middle));
  return [width / 2 + pixelsPerMm() * right, height / 2 + pixelsPerMm() * down, depth];
}

const along = (axis, [x, y, z], factor, shift) =>
  x.map((_, i) => factor * (axis[0] * x[i] + axis[1] * y[i] + axis[2] * z[i]) + shift);

// What each pixel shows: its depth, its nearest vertex (or EMPTY or CUT), its value and its light.

const depths = new Float32Array(width * height), owners = new Int32Array(width * height);
const shown = new Float64Array(width * height), lights = new Float32Array(width * height);
const image = pen.createImageData(width, height);

function fillSurface() {
  const origin = project([0, 0, 0]), cut = cutDepth();
  const [x, y, z] = basis.map((axis, i) => along(axis, places, i < 2 ? pixelsPerMm() : 1, origin[i]));
  const lamp = basis[2].map((value, i) => 0.85 * value - 0.3 * basis[0][i] - 0.43 * basis[1][i]);
  const light = along(lamp, normals, 0.42, 0.58);
  depths.fill(-Infinity);
  owners.fill(EMPTY);

  function fill(a, b, c) {
    const area = (x[b] - x[a]) * (y[c] - y[a]) - (y[b] - y[a]) * (x[c] - x[a]);
    if (!area || (area > 0 && cut >= radius)) return;
    const lastRow = Math.min(Math.max(y[a], y[b], y[c]), height - 1);
    const lastColumn = Math.min(Math.max(x[a], x[b], x[c]), width - 1);
    const firstColumn = Math.max(Math.ceil(Math.min(x[a], x[b], x[c])), 0);
    for (let row = Math.max(Math.ceil(Math.min(y[a], y[b], y[c])), 0); row <= lastRow; ++row) {
      for (let column = firstColumn; column <= lastColumn; ++column) {
        const v = ((column - x[a]) * (y[c] - y[a]) - (row - y[a]) * (x[c] - x[a])) / area;
        const w = ((row - y[a]) * (x[b] - x[a]) - (column - x[a]) * (y[b] - y[a])) / area;
        const u = 1 - v - w, pixel = row * width + column, depth = u * z[a] + v * z[b] + w * z[c];
        if (Math.min(u, v, w) < -1e-9 || depth <= depths[pixel] || depth > cut) continue;
        depths[pixel] = depth;
        // The back of a face is seen only from inside the wall.
        owners[pixel] = area > 0 ? CUT : u > v && u > w ? a : v > w ? b : c;
        shown[pixel] = u * values[a] + v * values[b] + w * values[c];
        lights[pixel] = u * light[a] + v * light[b] + w * light[c];
      }
    }
  }
  for (let q = 0; q < quads.length; q += 4) {
    fill(quads[q], quads[q + 1], quads[q + 2]);
    fill(quads[q], quads[q + 2], quads[q + 3]);
  }
}

function colourOf(value) {
  const share = layer.high > layer.low ? clamp((value - layer.low) / (layer.high - layer.low), 0, 1) : 0.5;
  const place = share * (layer.stops.length - 1), below = Math.min(Math.floor(place), layer.stops.length - 2);
  let colour = 0;
  for (let shift = 0; shift < 24; shift += 8) {
    const from = (layer.stops[below] >> shift) & 255, to = (layer.stops[below + 1] >> shift) & 255;
    colour |= (from + (to - from) * (place - below)) << shift;
  }
  return colour;
}

/** Whether an isochrone passes between two pixels that show the same side of the tissue. */
const parted = (pixel, next) =>
  owners[next] >= 0 && Math.abs(depths[pixel] - depths[next]) < scene.detail + 3 / pixelsPerMm() &&
  Math.abs(Math.floor(shown[pixel] / layer.step) - Math.floor(shown[next] / layer.step)) > 0;

function pixelColour(pixel) {
  const code = codes[owners[pixel]], stripe = ((pixel % width) + Math.floor(pixel / width)) % 8;
  if (code & HATCHED && stripe < 2) return stripe ? 0xffffff : 0;
  if (code & GUESSED && !showsAll?.checked) return scene.guess;
  if (Number.isNaN(shown[pixel])) return scene.none;
  return layer.step && (parted(pixel, pixel + 1) || parted(pixel, pixel + width)) ? 0 : colourOf(shown[pixel]);
}

function paintSurface() {
  image.data.fill(0);
  for (let pixel = 0; pixel < owners.length; ++pixel) {
    if (owners[pixel] === EMPTY) continue;
    const cut = owners[pixel] === CUT, colour = cut ? 0x6b4a40 : pixelColour(pixel);
    for (let i = 0; i < 3; ++i) {
      image.data[4 * pixel + i] = ((colour >> (16 - 8 * i)) & 255) * (cut ? 1 : lights[pixel]);
    }
    image.data[4 * pixel + 3] = 255;
  }
  pen.putImageData(image, 0, 0);
}

/** Each axis lies along the edge of the tissue's box that is lowest, or else leftmost, in the view. */
function drawAxes() {
  pen.font = "12px system-ui,sans-serif";
  pen.textAlign = "center";
  pen.textBaseline = "middle";
  pen.fillStyle = pen.strokeStyle = "#566074";
  scene.axes.forEach(({ low, high, ticks }, axis) => {
    const [right, down] = [basis[0][axis], basis[1][axis]], length = Math.hypot(right, down);
    if (length < 0.2) return;
    const sign = Math.abs(right) > 0.3 * length ? Math.sign(right) : Math.sign(down);
    const out = [(-sign * down) / length, (sign * right) / length];
    const corner = scene.axes.map((other, i) => (out[0] * basis[0][i] + out[1] * basis[1][i] > 0 ? other.high : other.low));
    const at = (mm, away) => {
      const [x, y] = project(corner.map((value, i) => (i === axis ? mm : value)));
      return [x + away * out[0], y + away * out[1]];
    };
    pen.beginPath();
    pen.moveTo(...at(low, 8));
    pen.lineTo(...at(high, 8));
    let last = -Infinity;
    for (const mm of ticks) {
      pen.moveTo(...at(mm, 8));
      pen.lineTo(...at(mm, 13));
      if ((mm - last) * length * pixelsPerMm() < 24) continue;
      pen.fillText(Number(mm.toPrecision(6)), ...at((last = mm), 25));
    }
    pen.stroke();
    pen.fillText(`${"xyz"[axis]}, mm`, ...at((low + high) / 2, 60));
  });
}

/** An electrode is hidden behind the tissue, and a source is pale there. */
function drawMarks() {
  for (const [role, x, y, z, colour] of layer.marks) {
    const [column, row, depth] = project([x, y, z]);
    const pixel = Math.round(row) * width + Math.round(column);
    const front = owners[pixel] === CUT ? cutDepth() : depths[pixel];
    const hidden = depth > cutDepth() || depth < front - 2.5 * scene.detail;
    if (hidden && role !== SOURCE) continue;
    pen.save();
    pen.translate(column, row);
    pen.globalAlpha = hidden ? 0.35 : 1;
    pen.fillStyle = `#${colour.toString(16).padStart(6, "0")}`;
    pen.strokeStyle = "#000";
    pen.lineWidth = role === FITTED ? 1 : 1.6;
    pen.fill(SHAPES[role]);
    pen.stroke(SHAPES[role]);
    pen.restore();
  }
}

function draw() {
  fillSurface();
  paintSurface();
  drawAxes();
  drawMarks();
}

// The controls.

let stopMovie = () => {};
function choose() {
  layer = scene.layers[menu.selectedIndex];
  [values, codes] = [decode(layer.values), words(layer.values.codes)];
  [...document.getElementById("keys").children].forEach((key, i) => (key.hidden = i !== menu.selectedIndex));
  reading.textContent = "";
  stopMovie();
  [...document.getElementById("players").children].forEach((one, i) => (one.hidden = i !== layer.player));
  if (!layer.frames) return draw();
  const shares = atob(layer.frames);
  stopMovie = play(document.getElementById("players").children[layer.player], (frame) => {
    const share = (vertex) => shares.charCodeAt(frame * codes.length + vertex) / 255;
    values = values.map((_, vertex) => layer.low + (layer.high - layer.low) * share(vertex));
    draw();
  });
}

function describe(column, row) {
  const pixel = row * width + column;
  if (!(owners[pixel] >= 0)) return "";
  const seen = [(column - width / 2) / pixelsPerMm(), (row - height / 2) / pixelsPerMm(), depths[pixel]];
  const place = middle.map((mm, axis) => (mm + dot(seen, basis.map((one) => one[axis]))).toFixed(1));
  const value = Number.isNaN(shown[pixel]) ? "no value" : `${Number(shown[pixel].toPrecision(4))} ${layer.unit}`;
  const code = codes[owners[pixel]];
  return `${value} at (${place.join(", ")}) mm${code & GUESSED ? ", not trusted" : ""}${code & HATCHED ? ", at a bound" : ""}`;
}

let grip = null;
menu.onchange = choose;
cutter.oninput = draw;
showsAll?.addEventListener("change", draw);
canvas.onpointerdown = (event) => ((grip = event), canvas.setPointerCapture(event.pointerId));
canvas.onlostpointercapture = () => (grip = null);
canvas.onpointermove = (event) => {
  if (grip) {
    turn((event.clientX - grip.clientX) / 150, (event.clientY - grip.clientY) / 150);
    grip = event;
    draw();
  }
  const stretch = width / canvas.clientWidth;
  reading.textContent = describe(Math.round(event.offsetX * stretch), Math.round(event.offsetY * stretch));
};
canvas.onkeydown = (event) => {
  const arrow = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] }[event.key];
  const factor = { "+": 1.25, "=": 1.25, "-": 0.8 }[event.key];
  if (event.ctrlKey || event.metaKey || !(arrow || factor)) return;
  event.preventDefault();
  if (arrow) turn(...arrow.map((steps) => (steps * Math.PI) / 12));
  zoom = clamp(zoom * (factor ?? 1), 0.5, 8);
  draw();
};
turn(-0.4, 0.4);
choose();
