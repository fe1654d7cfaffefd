import { useEffect, useRef } from "preact/hooks";
import { html } from "./components.js";

/**
 * @typedef {object} Series
 * @property {string} label
 * @property {{x: number, y: number}[]} points x is a time in epoch milliseconds
 * @property {string} color as #rrggbb
 * @property {boolean} [isReference] drawn dashed, and without a fill
 */

export const COLORS = { primary: "#0f766e", reference: "#64748b", limit: "#b45309", fault: "#dc2626" };
const MAX_TICK_COUNT = 7;

/**
 * Draws series over time. The ticks are at multiples of `tickMillis`.
 * @param {{description: string, series: Series[], tickMillis: number, formatX: (timeMillis: number) => string, formatY: (value: number) => string}} props
 */
export function LineChart({ description, series, tickMillis, formatX, formatY }) {
  const canvas = useRef(/** @type {HTMLCanvasElement | null} */ (null));
  const chart = useRef(/** @type {import("chart.js").Chart<"line"> | null} */ (null));
  useEffect(() => {
    Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;
    chart.current = canvas.current && new Chart(canvas.current, { type: "line", data: { datasets: [] } });
    return () => chart.current?.destroy();
  }, []);
  useEffect(() => {
    if (!chart.current) {
      return;
    }
    const times = series.flatMap(({ points }) => points.map(({ x }) => x));
    const min = Math.floor(Math.min(Date.now(), ...times) / tickMillis) * tickMillis;
    const max = Math.max(min + tickMillis, ...times);
    const stepMillis = Math.ceil((max - min) / MAX_TICK_COUNT / tickMillis) * tickMillis;
    chart.current.data.datasets = series.map(({ label, points, color, isReference }) => ({
      label,
      data: points,
      borderColor: color,
      backgroundColor: `${color}1f`,
      borderWidth: isReference ? 1.5 : 2,
      borderDash: isReference ? [5, 4] : [],
      fill: !isReference,
      pointRadius: points.length === 1 ? 3 : 0,
    }));
    chart.current.options = {
      animation: false,
      responsive: true,
      maintainAspectRatio: false,
      interaction: { mode: "nearest", intersect: false },
      scales: {
        x: {
          type: "linear",
          min,
          max,
          grid: { display: false },
          ticks: { maxRotation: 0, callback: (value) => formatX(Number(value)) },
          afterBuildTicks: (axis) => {
            axis.ticks = Array.from({ length: Math.floor((max - min) / stepMillis) + 1 }, (_, index) => ({
              value: min + index * stepMillis,
            }));
          },
        },
        y: {
          beginAtZero: true,
          border: { display: false },
          grid: { color: "#eef1f5" },
          ticks: { maxTicksLimit: 6, precision: 0, callback: (value) => formatY(Number(value)) },
        },
      },
      plugins: {
        legend: { position: "bottom", onClick: () => {}, labels: { boxWidth: 18, boxHeight: 0 } },
        tooltip: {
          callbacks: {
            title: ([item]) => formatX(item?.parsed.x ?? 0),
            label: (item) => `${item.dataset.label}: ${formatY(item.parsed.y ?? 0)}`,
          },
        },
      },
    };
    chart.current.update();
  });
  return html`<div class="chart"><canvas ref=${canvas} role="img" aria-label=${description}></canvas></div>`;
}
