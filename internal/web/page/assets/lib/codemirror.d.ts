export {
  acceptCompletion, autocompletion, closeBrackets, closeBracketsKeymap, closeCompletion, startCompletion,
  type CompletionContext, type CompletionResult,
} from "@codemirror/autocomplete";
export { defaultKeymap, history, historyKeymap, insertNewlineAndIndent } from "@codemirror/commands";
export { bracketMatching, syntaxHighlighting } from "@codemirror/language";
export { EditorView, keymap, placeholder } from "@codemirror/view";
export { tagHighlighter, tags } from "@lezer/highlight";
export { newCompleteStrategy, PromQLExtension, type PrometheusClient } from "@prometheus-io/codemirror-promql";
export { EqlRegex, Neq, NeqRegex } from "@prometheus-io/lezer-promql";
