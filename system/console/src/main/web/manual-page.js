// Shows the pages of docs/, which the jar contains, so that the runbook needs no other server.

import purifier from "dompurify";
import { marked } from "marked";
import { useEffect, useRef } from "preact/hooks";
import { ApiError } from "./api.js";
import { html, PageHeader, Placeholder } from "./components.js";
import { useResource } from "./hooks.js";

/** @param {string} name @param {AbortSignal} signal @returns {Promise<{title: string, content: DocumentFragment}>} */
async function fetchPage(name, signal) {
  const response = await fetch(`manual/${encodeURIComponent(name)}.md`, { signal });
  if (!response.ok) {
    throw new ApiError(response.status, `The manual has no page "${name}".`);
  }
  const content = purifier.sanitize(marked(await response.text(), { async: false }), {
    RETURN_DOM_FRAGMENT: true,
    FORBID_TAGS: ["img"],
  });
  const heading = content.querySelector("h1");
  heading?.remove();
  for (const element of content.querySelectorAll("h2, h3, h4")) {
    element.id = element.textContent
      .toLowerCase()
      .replace(/[^\w -]/g, "")
      .replaceAll(" ", "-");
    element.setAttribute("tabindex", "-1");
  }
  for (const table of content.querySelectorAll("table")) {
    table.className = "table align-top";
  }
  for (const link of content.querySelectorAll("a")) {
    const target = /^(?:([\w-]+)\.md)?(?:#(.*))?$/.exec(link.getAttribute("href") ?? "");
    if (target) {
      link.href = ["#/manual", target[1] ?? name, target[2]].filter(Boolean).join("/");
    } else {
      link.replaceWith(...link.childNodes);
    }
  }
  return { title: heading?.textContent ?? name, content };
}

/** @param {{name: string, anchor?: string}} props */
export function ManualPage({ name, anchor }) {
  const page = useResource(name, (signal) => fetchPage(name, signal));
  const article = useRef(/** @type {HTMLElement | null} */ (null));
  useEffect(() => {
    if (page.data) {
      article.current?.replaceChildren(page.data.content);
      const heading = anchor ? document.getElementById(anchor) : null;
      heading?.focus({ preventScroll: true });
      heading?.scrollIntoView({ behavior: "instant" });
    }
  }, [page.data]);
  return html`
    <${PageHeader} title=${page.data?.title ?? "Manual"} />
    ${page.data ? html`<article ref=${article} class="card card-body manual"></article>` : html`<${Placeholder} resource=${page} />`}`;
}
