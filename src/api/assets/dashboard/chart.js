// A line chart over time, with axes, and a cursor that follows the pointer or the arrow keys.

import {
  createElement, createSvgElement, defineNumberColumn, defineTextColumn, renderTable, updateText,
} from "./dom.js";
import {formatTime} from "./format.js";

const HEIGHT = 140;
const PLOT = {left: 64, top: 6, bottom: HEIGHT - 20};
const MIN_TIME_SPAN_MS = 60000;
const TIME_STEPS_MS = [15, 30, 60, 120, 300, 600].map((seconds) => seconds * 1000);
const TIME_LABEL_WIDTH = 60;
const MAX_VALUE_STEP_COUNT = 4;
const SNAP_DISTANCE = 4;

// Returns 0 and its successors up to at least `maximum`, in steps of 1, 2 or 5 times a power of 10
// times `unit`.
function computeValueTicks(maximum, unit) {
  const minStep = maximum / MAX_VALUE_STEP_COUNT;
  const magnitude = unit * 10 ** Math.floor(Math.log10(minStep / unit));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minStep) ?? 10);
  return Array.from({length: Math.ceil(maximum / step) + 1}, (_, index) => index * step);
}

export class Chart {
  #options;
  #samples = [];
  #selectedSample = null;
  #svg = createSvgElement("svg", {height: HEIGHT, tabindex: 0, role: "img"});
  #legend = createElement("table", {});
  #note = createElement("p", {class: "note"});

  // `options` has seriesNames, format(value), and getValue(sample, name), which returns null for
  // no value. Optional: getUnit(maximum) for the axis, and getLabel(sample, name) for the legend.
  constructor(container, options) {
    this.#options = {getUnit: () => 1, getLabel: () => null, ...options};
    this.#svg.ariaLabel = container.textContent;
    container.append(this.#svg, this.#legend, this.#note);
    this.#svg.onpointermove = this.#svg.onpointerdown = ({clientX}) =>
      this.#selectSample(this.#findSample(clientX - this.#svg.getBoundingClientRect().left));
    this.#svg.onpointerleave = ({pointerType}) =>
      pointerType === "touch" || this.#selectSample(null);
    this.#svg.onblur = () => this.#selectSample(null);
    this.#svg.onkeydown = ({key}) => {
      const step = {ArrowLeft: -1, ArrowRight: 1}[key];
      if (step) {
        const index = this.#samples.indexOf(this.#getShownSample());
        this.#selectSample(this.#samples[Math.max(index + step, 0)]);
      }
    };
    new ResizeObserver(() => this.#render()).observe(container);
  }

  // Each sample has `time`, `note`, and `followsGap`, which interrupts the lines before it.
  setSamples(samples) {
    this.#samples = samples;
    this.#selectSample(samples.find((sample) => sample === this.#selectedSample));
  }

  #selectSample(sample) {
    this.#selectedSample = sample;
    this.#render();
  }

  #getShownSample() {
    return this.#selectedSample ?? this.#samples.at(-1);
  }

  // Returns null if there is no value.
  #getPeak(samples, names = this.#options.seriesNames) {
    const values = samples
        .flatMap((sample) => names.map((name) => this.#options.getValue(sample, name)))
        .filter((value) => value !== null);
    return values.length ? Math.max(...values) : null;
  }

  #getTimeScale() {
    const width = this.#svg.clientWidth;
    const endTime = this.#samples.at(-1).time;
    const span = Math.max(endTime - this.#samples[0].time, MIN_TIME_SPAN_MS);
    return {width, endTime, getX: (time) => width - (endTime - time) / span * (width - PLOT.left)};
  }

  // Prefers the highest sample near `x`, because a spike may be narrower than a pixel.
  #findSample(x) {
    if (this.#samples.length === 0) {
      return null;
    }
    const {getX} = this.#getTimeScale();
    const getDistance = ({time}) => Math.max(Math.abs(getX(time) - x), SNAP_DISTANCE);
    return [...this.#samples].sort((left, right) =>
      getDistance(left) - getDistance(right) || this.#getPeak([right]) - this.#getPeak([left]))[0];
  }

  #createTimeAxis({width, endTime, getX}) {
    const step = TIME_STEPS_MS.find((span) => width - getX(endTime - span) >= TIME_LABEL_WIDTH) ??
        TIME_STEPS_MS.at(-1);
    const elements = [];
    for (let time = endTime - endTime % step; getX(time) >= PLOT.left; time -= step) {
      const x = getX(time);
      elements.push(createSvgElement("line", {x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom + 4}));
      if (x < width - TIME_LABEL_WIDTH / 4) {
        elements.push(createSvgElement(
            "text", {class: "time", x, y: HEIGHT - 4, "text-anchor": "middle"}, formatTime(time)));
      }
    }
    return elements;
  }

  #createLine(name, getX, getY) {
    const values = this.#samples.map((sample) => this.#options.getValue(sample, name));
    const commands = this.#samples.map(({time, followsGap}, index) => {
      const point = `${getX(time)},${getY(values[index])}`;
      const startsLine = index === 0 || followsGap || values[index - 1] === null;
      return values[index] === null ? "" : startsLine ? `M${point}h0` : `L${point}`;
    });
    return createSvgElement("path", {class: name, d: commands.join("")});
  }

  #renderLegend() {
    const {seriesNames, format, getValue, getLabel} = this.#options;
    const sample = this.#getShownSample();
    const formatValue = (value) => value === null ? "–" : format(value);
    renderTable(this.#legend, [
      defineTextColumn("", (name) => createElement("span", {class: name}, `● ${name}`)),
      defineNumberColumn(formatTime(sample.time),
                         (name) => getLabel(sample, name) ?? formatValue(getValue(sample, name))),
      defineNumberColumn("Peak", (name) => formatValue(this.#getPeak(this.#samples, [name]))),
    ], seriesNames);
    updateText(this.#note, sample.note);
  }

  #render() {
    if (this.#samples.length === 0 || this.#svg.clientWidth <= PLOT.left) {
      return;
    }
    const {seriesNames, format, getUnit} = this.#options;
    const scale = this.#getTimeScale();
    const peak = this.#getPeak(this.#samples) || 1;
    const ticks = computeValueTicks(peak, getUnit(peak));
    const getY = (value) => PLOT.bottom - value / ticks.at(-1) * (PLOT.bottom - PLOT.top);
    const valueAxis = ticks.flatMap((value) => [
      createSvgElement("line", {x1: PLOT.left, x2: scale.width, y1: getY(value), y2: getY(value)}),
      createSvgElement(
          "text", {class: "value", x: PLOT.left - 6, y: getY(value) + 3, "text-anchor": "end"},
          format(value)),
    ]);
    this.#svg.replaceChildren(
        ...valueAxis, ...this.#createTimeAxis(scale),
        ...seriesNames.map((name) => this.#createLine(name, scale.getX, getY)).reverse());
    if (this.#selectedSample) {
      const x = scale.getX(this.#selectedSample.time);
      this.#svg.append(
          createSvgElement("line", {class: "cursor", x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom}));
    }
    this.#renderLegend();
  }
}
