import createPurifier from "dompurify";
import { useEffect, useRef, useState } from "preact/hooks";
import { html } from "./components.js";

const MAX_WIDTH = 300;
const MAX_HEIGHT = 300;

/**
 * Shows a banner in a frame whose sandbox runs no script, and whose own content security policy loads nothing.
 * The sanitizer removes what no policy covers: link elements, which can open connections, and link targets.
 * @param {{creative: Creative}} props
 */
function BannerPreview({ creative: { markup = "", width = MAX_WIDTH, height = MAX_HEIGHT } }) {
  const frame = useRef(/** @type {HTMLIFrameElement | null} */ (null));
  const [isLoaded, setLoaded] = useState(false);
  useEffect(() => {
    const frameWindow = /** @type {(Window & import("dompurify").WindowLike) | null | undefined} */ (
      frame.current?.contentWindow
    );
    if (isLoaded && frameWindow) {
      const content = createPurifier(frameWindow).sanitize(markup, {
        RETURN_DOM_FRAGMENT: true,
        FORCE_BODY: true,
        FORBID_ATTR: ["href", "xlink:href", "action"],
      });
      frameWindow.document.body.replaceChildren(content);
    }
  }, [isLoaded, markup]);
  const scale = Math.min(1, MAX_WIDTH / width, MAX_HEIGHT / height);
  return html`
    <div class="preview-frame" style=${{ width: `${width * scale}px`, height: `${height * scale}px` }}>
      <iframe ref=${frame} src="preview.html" sandbox="allow-same-origin" inert title="Creative preview" width=${width} height=${height}
        style=${{ transform: `scale(${scale})` }} onLoad=${() => setLoaded(true)} />
    </div>
    <figcaption class="note">${width} × ${height}. The preview runs no script and loads no remote image.</figcaption>`;
}

/** Shows the texts in one possible layout. @param {{ad: NativeAd}} props */
function NativePreview({ ad: { title, images = [], data = [] } }) {
  const findText = (/** @type {number} */ type) => data.find((entry) => entry.type === type)?.value;
  const image = images.find(({ type }) => type === 3);
  return html`
    <div class="preview-frame native-preview">
      ${image && html`<div class="note">Image, ${image.width} × ${image.height}</div>`}
      <strong>${title}</strong>
      <span>${findText(2)}</span>
      <span class="note">${[findText(1), findText(12)].filter(Boolean).join(" · ")}</span>
    </div>
    <figcaption class="note">Each publisher has its own layout. The preview loads no image.</figcaption>`;
}

/** @param {{creative: Creative}} props */
export function CreativePreview({ creative }) {
  return html`
    <figure class="preview">
      ${creative.format === "banner" && html`<${BannerPreview} creative=${creative} />`}
      ${creative.format === "native" && html`<${NativePreview} ad=${creative.native ?? {}} />`}
      ${creative.format === "video" && html`<figcaption class="note">A video has no preview, because that would load its media.</figcaption>`}
    </figure>`;
}
