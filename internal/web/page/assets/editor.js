// The PromQL editor.
import { complete } from "./complete.js";
import { byId } from "./dom.js";
import * as cm from "./lib/codemirror.js";

/** @import {Scope} from "./lookup.js" */

const colours = cm.tagHighlighter([
  { tag: cm.tags.comment, class: "syntax-comment" },
  { tag: cm.tags.labelName, class: "syntax-label" },
  { tag: [cm.tags.string, cm.tags.number], class: "syntax-literal" },
  { tag: [cm.tags.function(cm.tags.variableName), cm.tags.keyword, cm.tags.logicOperator], class: "syntax-word" },
]);

/** @param {HTMLElement} parent @param {() => Scope} scope in which to look for names @param {() => void} run */
export function newEditor(parent, scope, run) {
  const promQL = new cm.PromQLExtension().setComplete({ completeStrategy: { promQL: (context) => complete(context, scope()) } });
  const enter = () => {
    cm.closeCompletion(view);
    run();
    return true;
  };
  const view = new cm.EditorView({
    parent,
    extensions: [
      cm.EditorView.cspNonce.of(byId("nonce", HTMLMetaElement).content),
      cm.EditorView.contentAttributes.of({ "aria-label": "PromQL" }),
      cm.EditorView.lineWrapping,
      cm.placeholder("PromQL, or any part of a metric's name"),
      cm.history(),
      cm.bracketMatching(),
      cm.closeBrackets(),
      cm.autocompletion({ icons: false, interactionDelay: 0 }),
      cm.syntaxHighlighting(colours),
      promQL.asExtension(),
      cm.keymap.of([
        { key: "Enter", run: enter, shift: cm.insertNewlineAndIndent },
        { key: "Mod-Enter", run: enter },
        { key: "Tab", run: cm.acceptCompletion },
        ...cm.closeBracketsKeymap, ...cm.defaultKeymap, ...cm.historyKeymap,
      ]),
    ],
  });
  view.contentDOM.addEventListener("click", () => view.state.doc.length === 0 && cm.startCompletion(view));
  return {
    text: () => view.state.doc.toString(),
    /** @param {string} text */
    setText(text) {
      if (text === this.text()) return;
      const insert = view.state.toText(text);
      view.dispatch({ changes: { from: 0, to: view.state.doc.length, insert }, selection: { anchor: insert.length } });
    },
    focus: () => view.focus(),
  };
}
