openapi: 3.1.0
info:
  title: docfed
  version: "1"
  description: >
    Queries and amends documents whose parts are held by many sources.
    `x-role` is the least role that may call an operation.
  license: {name: Apache-2.0, identifier: Apache-2.0}
security:
  - token: []
paths:
  /health:
    get:
      operationId: getHealth
      summary: Whether this mediator can serve
      security: []
      responses:
        "200":
          description: Ready.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "503":
          description: Draining, cut off from the commit log, or unable to write the audit log.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
  /v1/query:
    post:
      operationId: runQuery
      summary: Run a query, or read its next page
      x-role: analyst
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}
      responses:
        "200":
          description: One page. A failure after the first byte aborts the connection.
          content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spreadsheets:
    post:
      operationId: exportSpreadsheet
      summary: Run a query, and return all its rows as an XLSX workbook
      description: Takes sql, parameters, allow_partial, use_views, freshness, snapshot, timeout_ms and max_collection_size, whose value 0 writes each collection as its size.
      x-role: analyst
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}
      responses:
        "200":
          description: The workbook, which is complete before its first byte is sent.
          headers:
            Docfed-Summary:
              description: A JSON object with snapshot, complete, unreachable_sources, unversioned_sources, fresh_as_of, row_count and truncated_row_count.
              schema: {type: string}
          content: {application/vnd.openxmlformats-officedocument.spreadsheetml.sheet: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/exports:
    post:
      operationId: exportColumnar
      summary: Run a query, and return all its rows as Parquet or Arrow
      description: Takes format, sql, parameters, use_views, time_zone, freshness, snapshot and timeout_ms. The answer is never partial or truncated, so allow_partial and max_collection_size are refused.
      x-role: analyst
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [format, sql]
              properties:
                format: {enum: [parquet, arrow, arrow-stream]}
                sql: {type: string}
      responses:
        "200":
          description: The file. The query has ended before its first byte is sent.
          headers:
            Docfed-Summary:
              description: As for a spreadsheet.
              schema: {type: string}
          content:
            application/vnd.apache.parquet: {}
            application/vnd.apache.arrow.file: {}
            application/vnd.apache.arrow.stream: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/documents/{type}/{id}:
    get:
      operationId: getDocument
      summary: Stream one whole document
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/NumbersAsStrings"
        - {name: snapshot, in: query, schema: {type: integer, minimum: 0}}
        - {name: freshness, in: query, schema: {enum: [bounded, current], default: bounded}}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 1, default: 600000}}
      responses:
        "200":
          description: The document.
          headers:
            Docfed-Unversioned-Sources:
              description: The read-only sources that were read without a snapshot, separated by commas. Absent if there are none.
              schema: {type: string}
          content: {application/json: {schema: {type: object, required: [_version]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/documents/{type}/{id}/history:
    get:
      operationId: getHistory
      summary: List a document's amendments, newest first
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/MaxChanges"
        - $ref: "#/components/parameters/NumbersAsStrings"
        - {name: change_offset, in: query, description: Skips this many changed rows of each amendment., schema: {type: integer, minimum: 0, default: 0}}
        - {name: before, in: query, description: The `next_before` of the previous page., schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: One page of the history.
          content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/documents/{type}/{id}/as-of:
    get:
      operationId: getPastDocument
      summary: Get one document as it was at a snapshot or a time
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/Type"
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/NumbersAsStrings"
        - {name: snapshot, in: query, description: "Any earlier snapshot, such as a version in the history.", schema: {type: integer, minimum: 0}}
        - {name: time, in: query, description: Instead of a snapshot. In UTC unless it has an offset., schema: {type: string}}
      responses:
        "200":
          description: The document. The header docfed-snapshot names its snapshot.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: listChanges
      summary: List the commits after a snapshot, oldest first
      x-role: analyst
      parameters:
        - {name: after, in: query, description: "A query's `snapshot`, or the `next_after` of the previous page. Default: the newest.", schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, description: The page ends with the commit that reaches this many documents., schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - $ref: "#/components/parameters/WaitMillis"
        - $ref: "#/components/parameters/MaxChanges"
        - $ref: "#/components/parameters/NumbersAsStrings"
      responses:
        "200":
          description: One page of the feed.
          content:
            application/json:
              schema:
                type: object
                required: [commits, next_after, has_more]
                properties:
                  commits:
                    type: array
                    items:
                      type: object
                      required: [snapshot, time, type, resynchronize, documents]
                      properties:
                        snapshot: {type: integer}
                        time: {type: string, format: date-time}
                        type: {enum: [transaction, capture, import, baseline, definition]}
                        resynchronize: {type: boolean, description: "Whether documents have changed that are not listed."}
                        documents:
                          type: array
                          items:
                            type: object
                            description: A create, an update or a drop also has the fields of a history's entry.
                            required: [id, operation]
                            properties:
                              id: {type: [integer, string]}
                              operation: {enum: [create, update, drop, reload, hide]}
                              needs_reload: {type: boolean, description: "Present if a copy must read the document, as for a reload."}
                  next_after: {type: integer}
                  has_more: {type: boolean}
                  unversioned_sources: {type: array, items: {type: string}}
                  fresh_as_of: {type: object, additionalProperties: {type: string, format: date-time}}
                  stale_sources: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/saved-searches:
    post:
      operationId: saveSearch
      summary: Save a search, to be alerted when documents start or stop matching it
      x-role: analyst
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, sql]
              additionalProperties: false
              properties:
                name: {type: string, minLength: 1, maxLength: 200}
                sql: {type: string}
                parameters: {type: array}
                time_zone: {type: string}
      responses:
        "201":
          description: The search, with the `snapshot` after which every commit is evaluated.
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedSearch"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listSavedSearches
      summary: List your saved searches
      x-role: analyst
      responses:
        "200":
          description: The searches, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [saved_searches]
                properties:
                  saved_searches: {type: array, items: {$ref: "#/components/schemas/SavedSearch"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/saved-searches/{id}:
    delete:
      operationId: deleteSavedSearch
      summary: Delete one of your saved searches
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/Id"
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts:
    get:
      operationId: listAlerts
      summary: List the alerts of your saved searches, oldest first
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/AlertPosition"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - $ref: "#/components/parameters/WaitMillis"
        - $ref: "#/components/parameters/NumbersAsStrings"
      responses:
        "200":
          description: One page of alerts.
          content:
            application/json:
              schema:
                type: object
                required: [alerts, next_after, has_more]
                properties:
                  alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}
                  next_after: {type: string}
                  has_more: {type: boolean}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts/stream:
    get:
      operationId: streamAlerts
      summary: Receive the alerts of your saved searches as server-sent events
      x-role: analyst
      parameters:
        - $ref: "#/components/parameters/AlertPosition"
        - {name: duration_ms, in: query, description: The stream ends after this time., schema: {type: integer, minimum: 0, maximum: 3600000, default: 3600000}}
        - {name: Last-Event-ID, in: header, description: Takes precedence over `after`., schema: {type: string}}
        - $ref: "#/components/parameters/NumbersAsStrings"
      responses:
        "200":
          description: "Each event's data is an Alert, and its id is the alert's position."
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/amendments:
    post:
      operationId: amend
      summary: Change, create or drop one document at all its sources, atomically
      x-role: officer
      requestBody: {$ref: "#/components/requestBodies/Amendment"}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Pending"}
        default:
          description: This attempt has no effect, now or later.
          content:
            application/json:
              schema:
                type: object
                required: [status, error]
                properties:
                  status: {const: aborted}
                  error: {$ref: "#/components/schemas/Error"}
  /v1/transactions:
    post:
      operationId: commitTransaction
      summary: Change, create or drop several documents, atomically
      x-role: officer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [amendment_id, type, amendments]
              additionalProperties: false
              properties:
                amendment_id: {type: string, minLength: 1, maxLength: 256}
                type: {type: string}
                reason: {type: [string, "null"], maxLength: 10000}
                amendments:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  items: {type: object, description: "An Amendment without amendment_id, type and reason."}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Pending"}
        default:
          description: This attempt has no effect, now or later.
          content:
            application/json:
              schema:
                type: object
                required: [status, error]
                properties:
                  status: {const: aborted}
                  error: {$ref: "#/components/schemas/Error"}
  /v1/amendments/{amendment_id}:
    get:
      operationId: getAmendmentStatus
      summary: Get the final outcome of an amendment
      x-role: officer
      parameters:
        - {name: amendment_id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "202": {$ref: "#/components/responses/Pending"}
        default: {$ref: "#/components/responses/Error"}
  /v1/amendment-previews:
    post:
      operationId: previewAmendment
      summary: Show what an amendment would change, and change nothing
      x-role: officer
      parameters:
        - $ref: "#/components/parameters/MaxChanges"
        - $ref: "#/components/parameters/NumbersAsStrings"
      requestBody: {$ref: "#/components/requestBodies/Amendment"}
      responses:
        "200":
          description: The rows before and after.
          content:
            application/json:
              schema:
                type: object
                required: [snapshot, changes]
                properties:
                  changes: {$ref: "#/components/schemas/Changes"}
        default: {$ref: "#/components/responses/Error"}
  /v1/imports:
    post:
      operationId: importDocuments
      summary: Import JSON Lines, optionally gzipped, all or nothing
      x-role: administrator
      requestBody:
        required: true
        content: {application/jsonl: {}, application/gzip: {}}
      responses:
        "200":
          description: The documents are durable and visible.
          content:
            application/json:
              schema:
                type: object
                required: [document_count, snapshot]
                properties:
                  document_count: {type: integer}
                  snapshot: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/schema:
    get:
      operationId: getSchema
      summary: Describe the fields that the user may read, and their sources
      x-role: analyst
      responses:
        "200":
          description: The schema.
          content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Get the state and lag of every source node
      x-role: analyst
      responses:
        "200":
          description: The state, at most a second old.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/views:
    get:
      operationId: listViews
      summary: List the replicas of the materialized views in this mediator and on the view nodes
      x-role: analyst
      responses:
        "200":
          description: A user with a row filter or a hidden partitioning field sees only name, node, shard and state.
          content:
            application/json:
              schema:
                type: object
                required: [views]
                properties:
                  views:
                    type: array
                    items:
                      type: object
                      required: [name, node, shard, state]
                      properties:
                        name: {type: string}
                        node: {type: string}
                        shard: {type: integer}
                        state: {type: string, enum: [building, blocked, ready, down]}
                        coverage: {type: number, description: The built share of the shard's documents.}
                        document_count: {type: integer}
                        byte_count: {type: integer}
                        lag: {type: integer, description: Commits that the replica has not applied.}
                        uncovered_id_count: {type: integer}
                        problem: {type: string, description: Why the build does not advance. For administrators.}
        default: {$ref: "#/components/responses/Error"}
  /v1/warm-up:
    post:
      operationId: runWarmUp
      summary: Run sample searches, which compiles the query path
      x-role: administrator
      responses:
        "200":
          description: The warm-up has ended or timed out.
          content:
            application/json:
              schema:
                type: object
                required: [statement_count]
                properties:
                  statement_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries:
    get:
      operationId: listQueries
      summary: List the user's running queries on this mediator, or everyone's for an administrator
      x-role: analyst
      responses:
        "200":
          description: The oldest 1,000.
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties:
                  queries: {type: array, items: {$ref: "#/components/schemas/RunningQuery"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries/{query_id}:
    delete:
      operationId: cancelQuery
      summary: Cancel a listed query
      x-role: analyst
      parameters:
        - {name: query_id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      description: A user with a row filter or a hidden partitioning field gets 403.
      x-role: analyst
      responses:
        "200":
          description: The text exposition format.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/me:
    get:
      operationId: getCurrentUser
      summary: Describe the token's user
      x-role: analyst
      responses:
        "200": {$ref: "#/components/responses/User"}
        default: {$ref: "#/components/responses/Error"}
  /v1/users:
    get:
      operationId: listUsers
      summary: List the stored users
      x-role: administrator
      responses:
        "200":
          description: The users by name.
          content:
            application/json:
              schema:
                type: object
                required: [users, role_claims_confirmed]
                properties:
                  role_claims_confirmed: {type: boolean, description: False from a restore until they are confirmed.}
                  users: {type: array, items: {$ref: "#/components/schemas/User"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: putUser
      summary: Create or change a user
      description: An omitted part of the policy keeps its stored value. null and [] remove it. A policy that cannot be enforced is refused.
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/User"}}}
      responses:
        "200": {$ref: "#/components/responses/User"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteUser
      summary: Delete a user and the user's tokens
      x-role: administrator
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/role-policies:
    get:
      operationId: listRolePolicies
      summary: List the roles that a JWT without a stored user can claim
      x-role: administrator
      responses:
        "200":
          description: The roles that have a policy.
          content:
            application/json:
              schema:
                type: object
                required: [role_policies]
                properties:
                  role_policies: {type: array, items: {$ref: "#/components/schemas/RolePolicy"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/role-policies/{role}:
    parameters:
      - {name: role, in: path, required: true, schema: {enum: [analyst, officer, administrator]}}
    put:
      operationId: putRolePolicy
      summary: Accept JWTs that claim a role, under a policy
      description: An omitted part of the policy keeps its stored value, as for a user.
      x-role: administrator
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RolePolicy"}}}
      responses:
        "200":
          description: The stored policy.
          content: {application/json: {schema: {$ref: "#/components/schemas/RolePolicy"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRolePolicy
      summary: Stop accepting JWTs by their claim of a role
      x-role: administrator
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/account-confirmations:
    post:
      operationId: confirmAccess
      summary: Grant access again after a restore
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                users: {$ref: "#/components/schemas/Names"}
                role_claims: {type: boolean, default: false, description: Accept JWTs without a stored user again.}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the issued tokens
      x-role: administrator
      responses:
        "200":
          description: The tokens, without their secrets.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: issueToken
      summary: Issue a token
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [user]
              additionalProperties: false
              properties:
                user: {type: string}
                lifetime_seconds: {type: integer, minimum: 1, maximum: 315360000, default: 7776000}
      responses:
        "200":
          description: The only answer that holds the secret.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token", required: [token]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/tokens/{token_id}:
    delete:
      operationId: revokeToken
      summary: Revoke a token
      x-role: administrator
      parameters:
        - {name: token_id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Done"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Type: {name: type, in: path, required: true, description: The document type., schema: {type: string}}
    Id: {name: id, in: path, required: true, schema: {type: string}}
    MaxChanges: {name: max_changes, in: query, schema: {type: integer, minimum: 0, default: 1000}}
    WaitMillis: {name: wait_ms, in: query, description: How long to wait if nothing follows., schema: {type: integer, minimum: 0, maximum: 20000, default: 0}}
    AlertPosition: {name: after, in: query, description: "An alert's `position`, a page's `next_after`, or `latest`. Default: before the oldest.", schema: {type: string}}
    NumbersAsStrings: {name: numbers_as_strings, in: query, schema: {type: boolean, default: false}}
  requestBodies:
    Amendment:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/Amendment"}}}
  responses:
    Error:
      description: An error. The status 429 carries Retry-After.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            additionalProperties: false
            properties:
              error: {$ref: "#/components/schemas/Error"}
    Done:
      description: Done.
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    User:
      description: The user.
      content: {application/json: {schema: {$ref: "#/components/schemas/User", required: [name]}}}
    Pending:
      description: The outcome is not yet known. Poll the status, or send the amendment again.
      content:
        application/json:
          schema: {type: object, required: [status], properties: {status: {const: pending}}}
    Outcome:
      description: The final outcome.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            additionalProperties: false
            properties:
              status: {enum: [committed, aborted]}
              version: {type: integer}
              snapshot: {type: integer}
  schemas:
    SavedSearch:
      type: object
      required: [id, name, sql, parameters, time_zone, time]
      properties:
        id: {type: string}
        name: {type: string}
        sql: {type: string}
        parameters: {type: array}
        time_zone: {type: string}
        time: {type: string, format: date-time}
        snapshot: {type: integer}
        error: {type: [string, "null"], description: Why the search is suspended under the present schema and policy.}
    Alert:
      type: object
      required: [position, key, event, search_id, id, snapshot, time, reason]
      properties:
        position: {type: string}
        key: {type: string, description: Equal for two deliveries of one alert.}
        event: {enum: [started_matching, stopped_matching, error, resynchronize]}
        search_id: {type: [string, "null"], description: Null if the alert concerns all of your searches.}
        id: {type: [integer, string, "null"]}
        snapshot: {type: integer}
        time: {type: string, format: date-time}
        reason: {type: [string, "null"]}
    Names: {type: array, items: {type: string}}
    Status: {type: object, required: [status], properties: {status: {type: string}}}
    Error:
      type: object
      required: [code, message, unreachable_sources]
      additionalProperties: false
      properties:
        code:
          enum: [INVALID_QUERY, UNSUPPORTED_QUERY, INVALID_REQUEST, UNAUTHENTICATED, FORBIDDEN, NOT_FOUND,
                 VERSION_CONFLICT, ALREADY_EXISTS, SNAPSHOT_EXPIRED, LIMIT_EXCEEDED, OVERLOADED, INTERNAL,
                 SOURCE_ERROR, SOURCE_STALE, SOURCE_UNREACHABLE, COMMIT_LOG_UNAVAILABLE, AUDIT_LOG_UNAVAILABLE, TIMEOUT]
        message: {type: string}
        unreachable_sources: {$ref: "#/components/schemas/Names"}
        position: {type: integer, description: "Of an error in SQL: the code point, numbered from 1."}
    Query:
      type: object
      description: Either `sql` with its options, or `cursor`. Both take `timeout_ms`.
      additionalProperties: false
      properties:
        sql: {type: string}
        parameters: {type: array, maxItems: 65535, items: {type: [string, number, boolean, "null"]}}
        page_size: {type: integer, minimum: 1, default: 1000}
        allow_partial: {type: boolean, default: false}
        freshness: {enum: [bounded, current], default: bounded, description: Current includes all that the owners of live sources have committed.}
        use_views: {type: boolean, default: true, description: False answers from the sources alone.}
        max_collection_size: {type: [integer, "null"], minimum: 0}
        numbers_as_strings: {type: boolean, default: false}
        snapshot: {type: [integer, "null"], minimum: 0}
        describe_columns: {type: boolean, default: false}
        cursor: {type: string}
        timeout_ms: {type: integer, minimum: 1, maximum: 86400000, default: 30000}
    Page:
      type: object
      required: [rows, snapshot, complete, unreachable_sources, next_cursor, stats]
      additionalProperties: false
      properties:
        rows: {type: array, items: {type: object}}
        columns:
          description: Only with `describe_columns`. The keys of a row, in order. The type of a collection is null.
          type: array
          items: {type: object, required: [name, type], properties: {name: {type: string}, type: {type: [string, "null"]}}}
        snapshot: {type: integer}
        complete: {type: boolean}
        unreachable_sources: {$ref: "#/components/schemas/Names"}
        unversioned_sources: {$ref: "#/components/schemas/Names"}
        fresh_as_of: {type: object, additionalProperties: {type: string, format: date-time}, description: By live source.}
        next_cursor: {type: [string, "null"]}
        plan: {$ref: "#/components/schemas/Plan"}
        stats:
          type: object
          required: [elapsed_ms, subquery_count, bytes_from_sources, sources_contacted]
          properties:
            elapsed_ms: {type: number}
            subquery_count: {type: integer}
            bytes_from_sources: {type: integer}
            sources_contacted: {$ref: "#/components/schemas/Names"}
    Plan:
      type: object
      description: Only for EXPLAIN. `execution` is null without ANALYZE.
      required: [root, execution]
      properties:
        root: {$ref: "#/components/schemas/PlanStep"}
        execution:
          type: [object, "null"]
          required: [row_count, elapsed_millis, subqueries]
          properties:
            subqueries:
              type: array
              items: {type: object, required: [round, source, subquery, row_count, byte_count, elapsed_millis]}
    PlanStep:
      type: object
      required: [operation, detail, sources, estimated_row_count, children]
      properties:
        sources: {$ref: "#/components/schemas/Names"}
        children: {type: array, items: {$ref: "#/components/schemas/PlanStep"}}
    Amendment:
      type: object
      description: Has `create`, or `drop`, or any of `set`, `insert`, `upsert` and `delete`.
      required: [type]
      additionalProperties: false
      properties:
        amendment_id: {type: string, description: Chosen by the client. Optional only in a preview.}
        type: {type: string}
        id: {type: [integer, string]}
        expected_version: {type: [integer, string, "null"]}
        reason: {type: [string, "null"]}
        set: {type: object}
        insert: {type: object, description: "Like `upsert`, but 409 if a key is taken.", additionalProperties: {type: array, items: {type: object}}}
        upsert: {type: object, additionalProperties: {type: array, items: {type: object}}}
        delete: {type: object, additionalProperties: {type: array}}
        create: {type: object}
        drop: {type: boolean}
    Changes:
      type: array
      items: {type: object, required: [collection, before, after]}
    History:
      type: object
      required: [amendments, next_before]
      properties:
        owner_changes_expired_through: {type: integer, description: The last version by a live source's owner that has expired from this history.}
        amendments:
          type: array
          items:
            type: object
            required: [version, amendment_id, user, time, reason, operation, changes]
            properties:
              changes: {$ref: "#/components/schemas/Changes"}
    Schema:
      type: object
      required: [type, identity, fragments]
      properties:
        type: {type: string}
        identity: {type: object, required: [name, type]}
        fragments:
          type: array
          items:
            type: object
            required: [name, kind, fields, views]
            properties:
              kind: {enum: [header, collection]}
              fields:
                type: array
                items:
                  type: object
                  required: [name, type, nullable]
                  properties:
                    text_indexed: {const: true, description: A view or a source has a text index of the field.}
              views:
                type: array
                items:
                  type: object
                  required: [source, read_only, fields, header_values, item_values]
                  properties:
                    fields: {$ref: "#/components/schemas/Names"}
                    header_values:
                      description: The values of header fields that select this source.
                      additionalProperties: {$ref: "#/components/schemas/Names"}
                    item_values:
                      description: The values of item fields that select this source.
                      additionalProperties: {$ref: "#/components/schemas/Names"}
    Cluster:
      type: object
      required: [snapshot, definition, source_nodes]
      properties:
        snapshot: {type: [integer, "null"]}
        live_sources:
          type: array
          items:
            type: object
            required: [source, state, reason, node, lag_ms, retained_wal_bytes, invalid_row_count]
            properties:
              source: {type: string}
              state: {enum: [loading, streaming, lagging, resynchronizing, diverged, disconnected]}
              reason: {type: string}
              node: {type: string}
              lag_ms: {type: [integer, "null"]}
              retained_wal_bytes: {type: [integer, "null"]}
              invalid_row_count: {type: [integer, "null"]}
        definition:
          type: object
          required: [version, activated_at, steps, pending]
          description: The active version of the cluster definition. Only an administrator gets steps.
          properties:
            version: {type: integer}
            activated_at: {type: string, format: date-time}
            steps: {type: array, items: {type: string}}
            pending:
              type: [object, "null"]
              required: [version, started_at, steps]
              description: The change in progress.
        source_nodes:
          type: array
          items:
            type: object
            required: [name, source, shard, state, reason, lag, active_request_count, served_request_count]
            description: The lag and both counts are null for a user with a row filter or a hidden partitioning field.
            properties:
              state: {enum: [ready, recovering, draining, failed, down]}
              lag: {type: [integer, "null"], description: Commit numbers behind the shard's last commit.}
    RunningQuery:
      type: object
      required: [query_id, user, address, protocol, operation, text, state, elapsed_ms]
      description: A user with a row filter or a hidden partitioning field gets no lane, subquery_count or bytes_from_sources.
      properties:
        lane: {enum: [interactive, bulk]}
        state: {enum: [queued, running]}
    User:
      type: object
      required: [role]
      additionalProperties: false
      properties:
        name: {type: string, readOnly: true}
        confirmed: {type: boolean, readOnly: true, description: False from a restore until the user is confirmed.}
        role: {enum: [analyst, officer, administrator]}
        row_filter: {type: [string, "null"], description: An SQL predicate over header fields.}
        hidden_fields: {$ref: "#/components/schemas/Names"}
        trusted_rules: {$ref: "#/components/schemas/Names"}
        problem: {type: string, readOnly: true, description: Why the stored policy cannot be enforced. The user's queries and amendments are refused.}
    RolePolicy:
      type: object
      additionalProperties: false
      properties:
        role: {enum: [analyst, officer, administrator], readOnly: true}
        row_filter: {type: [string, "null"]}
        hidden_fields: {$ref: "#/components/schemas/Names"}
        trusted_rules: {$ref: "#/components/schemas/Names"}
        problem: {type: string, readOnly: true}
    Token:
      type: object
      required: [token_id, user, issued_at, expires_at]
      properties:
        token: {type: string}
        issued_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time}
