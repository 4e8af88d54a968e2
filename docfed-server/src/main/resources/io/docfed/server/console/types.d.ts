// The types of the HTTP API's answers, and those that several modules share. Only the type checker reads this file.

/** A value under `numbers_as_strings`. Only JSON and arrays are numbers or objects. */
type Value = string | boolean | null | number | object;
type Row = Record<string, Value>;

/** A result row: values, arrays of items, and the engine's fields. */
type ResultRow = Record<string, any> & {
  _version?: string;
  _truncated?: Record<string, string>;
  _json_nulls?: Record<string, true>;
  _missing?: Record<string, string[]>;
};

type Field = { name: string; type: string; nullable?: boolean; text_indexed?: boolean };
type SourceView = {
  source: string;
  read_only: boolean;
  fields: string[];
  header_values: Record<string, string[]>;
  item_values: Record<string, string[]>;
};
type Fragment = { name: string; kind: "header" | "collection"; fields: Field[]; views: SourceView[] };
type Schema = { type: string; identity: Field; fragments: Fragment[] };
type User = { name: string; role: "analyst" | "officer" | "administrator" };
type OidcClient = { client_id: string; authorization_url: string; token_url: string; scope: string };

type Statement = { sql: string; parameters?: (Value | number)[] };
type QueryRequest = Partial<Statement> & {
  cursor?: string;
  page_size?: number;
  allow_partial?: boolean;
  max_collection_size?: number;
  describe_columns?: boolean;
  numbers_as_strings?: boolean;
  snapshot?: number;
  timeout_ms?: number;
};

/** `type` is null for a collection. */
type ResultColumn = { name: string; type: string | null };
type ResultPage = {
  rows: ResultRow[];
  columns?: ResultColumn[];
  snapshot: number;
  complete: boolean;
  unreachable_sources: string[];
  unversioned_sources?: string[];
  next_cursor: string | null;
  plan?: Plan;
  stats: { elapsed_ms: number; subquery_count: number; bytes_from_sources: number; sources_contacted: string[] };
};

type PlanStep = {
  operation: string;
  detail: string;
  sources: string[];
  estimated_row_count: number;
  children: PlanStep[];
};
type SubqueryTrace = {
  source: string;
  subquery: string;
  row_count: number;
  byte_count: number;
  elapsed_millis: number;
};
type Plan = {
  root: PlanStep;
  execution: { row_count: number; elapsed_millis: number; subqueries: SubqueryTrace[] } | null;
};

type Change = { collection: string | null; key: Value; sources: string[]; before: Row | null; after: Row | null };
type ChangeList = { changes: Change[]; changes_truncated: boolean };
type UnmappedData = {
  source: string;
  table: string;
  column: string | null;
  action: "delete" | "unlink" | "update";
  row_count: number;
};
type Preview = ChangeList & { unmapped_data: UnmappedData[]; unmapped_data_incomplete?: boolean };
type PastAmendment = ChangeList & { version: number; operation: string; user: string; time: string; reason: string };
type HistoryPage = { amendments: PastAmendment[]; next_before: number | null };

type Changes = {
  set?: Row;
  insert?: Record<string, Row[]>;
  upsert?: Record<string, Row[]>;
  delete?: Record<string, Value[]>;
};
type Amendment = Changes & {
  type: string;
  id: string;
  expected_version: string;
  reason?: string;
  amendment_id?: string;
};

/** The input for one row. */
type RowEdit = {
  fragment: string;
  /** The latest stored row that the draft knows, or null for a new item. */
  original: Row | null;
  /** The text of each field that was typed in, also if it equals `original`, which a rebase replaces. */
  texts: Record<string, string>;
  isDeleted: boolean;
  /** The row when its editor was opened. Set by the first rebase. */
  base?: Row;
  /** Whether another amendment has deleted the item. */
  isAbsent?: boolean;
  /** Whether the user has chosen to add the absent item again. */
  isReinserted?: boolean;
};

/** `unresolved` is an amendment that was sent, and whose outcome is unknown. */
type Draft = { version: string; reason: string; edits: RowEdit[]; unresolved?: Amendment };

/** `isShown` is false if the user has left the form. `error` is why nothing was saved. */
type AmendmentOutcome = { id: string; status: string; isShown: boolean; error?: unknown };

/** Typed text as a value, or a `problem` that blocks it. Each choice replaces the text and confirms it. */
type ParsedValue = { value?: Value; note?: string; problem?: string; choices?: { label: string; text: string }[] };

type SourceNode = {
  name: string;
  source: string;
  state: string;
  reason: string;
  lag: number | null;
  served_request_count: number | null;
};
type Definition = { version: number; pending: { version: number; steps: string[] } | null };
type LiveSource = {
  source: string;
  state: string;
  reason: string;
  node: string;
  lag_ms?: number | null;
  retained_wal_bytes?: number | null;
  invalid_row_count?: number | null;
};

type Cluster = {
  live_sources?: LiveSource[];
  snapshot: number | null;
  definition: Definition;
  source_nodes: SourceNode[];
};
type ViewReplica = {
  name: string;
  node: string;
  shard: number;
  state: string;
  coverage?: number;
  document_count?: number;
  byte_count?: number;
  lag?: number;
  problem?: string;
};
type RunningQuery = {
  query_id: string;
  user: string;
  state: string;
  lane?: string;
  elapsed_ms: number;
  subquery_count?: number;
  text: string;
};

type Child = Node | string | number | false | null | undefined | Child[];
type TableColumn = { title: Child; isNumeric?: boolean };

/** The element that a selector such as "form.card" creates. */
type ElementOf<Selector extends string> = HTMLElementTagNameMap[(Selector extends `${infer Tag}.${string}`
  ? Tag
  : Selector) &
  keyof HTMLElementTagNameMap];

interface SavedSearch {
  id: string;
  name: string;
  sql: string;
  parameters: unknown[];
  time: string;
  error: string | null;
}

interface SearchAlert {
  key: string;
  event: "started_matching" | "stopped_matching" | "error" | "resynchronize";
  search_id: string | null;
  id: string | null;
  time: string;
  reason: string | null;
}

interface AlertPage {
  alerts: SearchAlert[];
  next_after: string;
  has_more: boolean;
}
