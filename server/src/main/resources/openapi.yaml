openapi: 3.1.0
info:
  title: Streamlift
  version: "1"
  summary: An event stream store whose streams grow, live, from one node into a replicated quorum.
  description: >-
    Any node answers for any stream. A request about a stream is answered within 2 s, and one about waves or the
    cluster within 8. An unknown or repeated field or query parameter is an error, and so is a body where none is
    described. Answers may gain fields.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
security:
  - token: []
  - {}
tags:
  - name: streams
  - name: feed
  - name: waves
  - name: operations

paths:
  /v1/streams/{name}/events:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: append
      tags: [streams]
      summary: Append events, all or none. The first append creates the stream.
      description: Needs the append right. Answered once a majority of the stream's nodes has flushed the events.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [events]
              properties:
                expected_position:
                  $ref: "#/components/schemas/Count"
                  description: The position that the first event must get, so 0 means that the stream is empty.
                events: { type: array, minItems: 1, items: { $ref: "#/components/schemas/NewEvent" } }
      responses:
        "200":
          description: Stored.
          content:
            application/json:
              schema:
                type: object
                required: [first_position, next_position]
                properties:
                  first_position: { $ref: "#/components/schemas/Count" }
                  next_position: { $ref: "#/components/schemas/Count" }
        "409": { $ref: "#/components/responses/Error", description: Not stored. The stream is at next_position. }
        "429": { $ref: "#/components/responses/Error", description: Not stored. The token is over its limit. Try again after Retry-After seconds. }
        "503": { $ref: "#/components/responses/Error", description: Not stored. Try again. }
        "504": { $ref: "#/components/responses/Error", description: May be stored. Repeat it within two minutes with the same ids. }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: read
      tags: [streams]
      summary: Read events, or with "Accept text/event-stream" follow them live.
      description: >-
        Needs the read right. A read sees every append that was acknowledged before it began. It stops at about 4 MiB,
        and then says so. Any other answer with fewer events than the limit has reached an end of the stream, or events
        that were deleted while it was being read.
        A tail creates the stream if there is none. One that cannot open just now is answered 200, not 503, so that an
        EventSource reconnects: its only message is an "error" event whose data is an Error.
      parameters:
        - name: from
          in: query
          description: The first position, or "end". By default 0, or the end when going backward.
          schema: { type: string, pattern: "^([0-9]+|end)$" }
        - name: from_time
          in: query
          description: In place of from. The first event with this time or a later one, or going backward the last with this time or an earlier one.
          schema: { type: string, format: date-time }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, default: 1000 } }
        - { name: direction, in: query, schema: { enum: [forward, backward], default: forward } }
        - name: ids
          in: query
          description: With "checked", the id of each event of a tail also names that event, so that a tail which resumes from it is told "lost" exactly if the stream no longer has it.
          schema: { enum: [position, checked], default: position }
        - { name: truncations, in: query, description: 'Has a tail send a "truncated", with first_kept, when the events before that have been deleted.', schema: { type: boolean, default: false } }
        - { name: Last-Event-ID, in: header, description: Resumes a tail after the message with this id., schema: { type: string, pattern: "^[-+]?[0-9]+(@[0-9]+)?(~[-_0-9A-Za-z]{32})?$" } }
      responses:
        "200":
          description: The events. Going backward, the newest is first.
          content:
            application/json:
              schema:
                type: object
                required: [events]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
                  more: { type: boolean, description: Present if it stopped short of the limit though more may follow. }
            text/event-stream:
              schema: { type: string, description: "Each unnamed message's data is an Event. Its id is the position, or position@epoch once the stream has been recovered by force. A tail from the end or from a time begins with a message named start, which has an id and empty data." }
        default: { $ref: "#/components/responses/Error" }

  /v1/streams/{name}:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: describe
      tags: [streams]
      summary: Where a stream lives.
      responses:
        "200":
          description: Its record in the registry.
          content:
            application/json:
              schema:
                type: object
                required: [epoch, nodes, factor, next]
                properties:
                  epoch: { type: integer, description: Rises with every change to the record. }
                  nodes: { $ref: "#/components/schemas/Names", description: The quorum and then any sync nodes. }
                  factor: { $ref: "#/components/schemas/Factor" }
                  next: { $ref: "#/components/schemas/Names", description: The quorum that it is moving to. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: delete
      tags: [streams]
      summary: Delete all of a stream's events. Appends go on at the next position.
      description: >-
        Needs the admin right on the stream. To empty a stream that is too busy to name its end, truncate it.
      parameters:
        - { name: for_good, in: query, description: And answer 410 for that name from now on., schema: { type: boolean } }
        - name: expected_position
          in: query
          required: true
          description: The stream's next_position. It keeps a request that is delayed from taking later events.
          schema: { $ref: "#/components/schemas/Count" }
      responses:
        "200": { $ref: "#/components/responses/Kept" }
        default: { $ref: "#/components/responses/Error" }

  /v1/streams/{name}/erase:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: erase
      tags: [streams]
      summary: Erase the data and metadata of single events, which keep their positions, ids, types and times.
      description: >-
        Needs the erase right. It appends an event of the type $erased, which lists the positions. If one of them is not
        committed, the answer is 400 and nothing is erased. After any other error it may be sent again.
      parameters:
        - { name: Idempotency-Key, in: header, description: A random text that all attempts at this erasure share. A retry then adds no second event., schema: { type: string } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [positions]
              properties:
                positions: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Count" } }
      responses:
        "200":
          description: No read or tail that begins from now on shows their content.
          content:
            application/json:
              schema:
                type: object
                required: [position]
                properties:
                  position: { $ref: "#/components/schemas/Count", description: That of the event which records the erasure. }
        default: { $ref: "#/components/responses/Error" }

  /v1/streams/{name}/truncate:
    parameters: [$ref: "#/components/parameters/Name"]
    post:
      operationId: truncate
      tags: [streams]
      summary: Delete the events below a position, which must not be beyond the end.
      description: Needs the admin right on the stream.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [before]
              properties:
                before: { $ref: "#/components/schemas/Count" }
                expected_position: { $ref: "#/components/schemas/Count" }
      responses:
        "200": { $ref: "#/components/responses/Kept" }
        default: { $ref: "#/components/responses/Error" }

  /v1/streams/{name}/retention:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: retention
      tags: [streams]
      summary: What a stream keeps. One that does not exist keeps everything, from 0 to 0.
      responses:
        "200": { $ref: "#/components/responses/Kept" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: limit
      tags: [streams]
      summary: Replace both of a stream's limits. One that is left out is lifted, which brings nothing back.
      description: Needs the admin right on the stream, and creates it if need be.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [expected_epoch]
              properties:
                expected_epoch:
                  $ref: "#/components/schemas/Epoch"
                  description: The stream's epoch. It keeps a request that is delayed from undoing a later change.
                max_age_seconds: { type: integer, format: int64, minimum: 1 }
                max_count: { type: integer, format: int64, minimum: 1 }
                expected_position: { $ref: "#/components/schemas/Count" }
      responses:
        "200": { $ref: "#/components/responses/Kept" }
        default: { $ref: "#/components/responses/Error" }

  /v1/streams/{name}/replicas:
    parameters: [$ref: "#/components/parameters/Name"]
    get:
      operationId: replicas
      tags: [operations]
      summary: What each of a stream's nodes holds, and why it is or is not moving.
      description: Needs the right to operate on the stream.
      responses:
        "200":
          description: The registry's word and the nodes'.
          content: { application/json: { schema: { $ref: "#/components/schemas/Diagnosis" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/streams:
    get:
      operationId: listStreams
      tags: [operations]
      summary: Streams with a prefix, in some condition, or that a wave has yet to move, in name order.
      description: >-
        Give at most one of prefix, condition and wave. A listing by prefix, which is the default, leaves out streams that the
        caller may not read, and those that are deleted for good. The other two need the right to operate on the whole cluster.
      parameters:
        - { name: prefix, in: query, description: Empty for every stream., schema: { type: string } }
        - { name: condition, in: query, schema: { enum: [syncing, degraded, waiting, unreachable, lost] }, description: "`waiting` includes the unreachable streams." }
        - { name: wave, in: query, schema: { type: integer } }
        - { name: after, in: query, description: From the previous page., schema: { type: string } }
        - { name: limit, in: query, description: "By prefix the default is 100. Otherwise it is 20, and the most is 200.", schema: { type: integer, minimum: 1, maximum: 1000 } }
      responses:
        "200":
          description: One page, which may be empty without being the last.
          content:
            application/json:
              schema:
                type: object
                required: [streams]
                properties:
                  streams:
                    type: array
                    items:
                      anyOf:
                        - $ref: "#/components/schemas/Diagnosis"
                        - type: object
                          description: In a listing by prefix.
                          required: [stream, factor]
                          properties:
                            stream: { type: string }
                            factor: { $ref: "#/components/schemas/Factor" }
                  after: { type: string, description: Absent on the last page. }
        default: { $ref: "#/components/responses/Error" }

  /v1/retention-defaults:
    get:
      operationId: listRetentionDefaults
      tags: [streams]
      summary: The limits with which new streams are created, for the prefixes on which the caller may operate.
      responses:
        "200":
          description: In the order of their prefixes. A new stream gets those of the longest that its name has.
          content:
            application/json:
              schema:
                type: object
                required: [version, defaults]
                properties:
                  version: { $ref: "#/components/schemas/Count", description: Rises with every change to any default. }
                  defaults:
                    type: array
                    items:
                      type: object
                      required: [prefix]
                      properties:
                        prefix: { type: string }
                        max_age_seconds: { $ref: "#/components/schemas/Count" }
                        max_count: { $ref: "#/components/schemas/Count" }
                        rollout:
                          type: object
                          description: Present while existing streams are still being given these limits.
                          required: [checked]
                          properties:
                            checked: { $ref: "#/components/schemas/Count", description: At least this many streams are done. }
                            next: { type: string, description: The first stream that is not known to be done. }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: setRetentionDefault
      tags: [streams]
      summary: Set the limits of the streams that are created under a prefix from now on, and optionally of those that exist.
      description: Needs the admin right on the prefix. A cluster takes 1,000 defaults, and 100 from one token that is not its admin.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [prefix, expected_version]
              properties:
                prefix: { type: string, minLength: 1 }
                expected_version: { $ref: "#/components/schemas/Count", description: It keeps a request that is delayed from undoing a later change. }
                max_age_seconds: { type: integer, format: int64, minimum: 1 }
                max_count: { type: integer, format: int64, minimum: 1 }
                existing:
                  type: boolean
                  default: false
                  description: Also replace the limits of existing streams, in the background. Any later change of this default stops that.
      responses: &defaultChanged
        "200":
          description: Done.
          content:
            application/json:
              schema: { type: object, required: [version], properties: { version: { $ref: "#/components/schemas/Count" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeRetentionDefault
      tags: [streams]
      summary: Remove a prefix's default, which must exist. The streams that were created with it keep their limits.
      parameters:
        - { name: prefix, in: query, required: true, schema: { type: string, minLength: 1 } }
        - { name: expected_version, in: query, required: true, schema: { $ref: "#/components/schemas/Count" } }
      responses: *defaultChanged

  /v1/batch:
    post:
      operationId: appendBatch
      tags: [streams]
      summary: Make many small appends in one request. Each succeeds or fails alone.
      description: Each needs the append right, and counts against the token's limit of requests. The body takes 256 KiB at most.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [appends]
              properties:
                appends:
                  type: array
                  minItems: 1
                  maxItems: 256
                  items:
                    type: object
                    required: [stream, events]
                    properties:
                      stream: { type: string }
                      expected_position: { $ref: "#/components/schemas/Count" }
                      events: { type: array, minItems: 1, items: { $ref: "#/components/schemas/NewEvent" } }
      responses:
        "200":
          description: One line of JSON for each append, as soon as that has ended. An append whose line does not come may be stored.
          content:
            application/x-ndjson:
              schema:
                type: string
                description: >-
                  Each line has the index of its append, and the fields of a single append's answer or Error. A rate_limited also has retry_after_seconds.
        default: { $ref: "#/components/responses/Error" }

  /v1/heads:
    post:
      operationId: heads
      tags: [streams]
      summary: Where each of many streams ends.
      description: >-
        Each stream needs the read right, is read alone and fails alone. Its next_position is beyond every append that was
        acknowledged before the request began. One that does not exist has 0 for both positions.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [streams]
              properties:
                streams: { type: array, maxItems: 1000, items: { type: string } }
                last: { type: boolean, default: false, description: "Adds each stream's last event. No name may be repeated. Once the events come to 4 MiB, the other streams fail as refused." }
      responses:
        "200":
          description: One item for each name, in their order, with both positions or with an error and a message.
          content:
            application/json:
              schema:
                type: object
                required: [heads]
                properties:
                  heads:
                    type: array
                    items:
                      type: object
                      required: [stream]
                      properties:
                        stream: { type: string }
                        first_position: { $ref: "#/components/schemas/Count" }
                        next_position: { $ref: "#/components/schemas/Count" }
                        last: { $ref: "#/components/schemas/Event", description: The event just before next_position. Absent if the stream keeps none. }
                        error: { enum: [forbidden, deleted, lost, refused] }
                        message: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /v1/tails:
    post:
      operationId: openTails
      tags: [streams]
      summary: Follow many streams in one answer, for as long as the connection lasts.
      description: Each stream needs the read right, and its tail fails alone. A tail creates its stream if the caller may append to it.
      parameters:
        - name: ids
          in: query
          description: With "checked", the id of each event in the set also names that event, so that a tail which resumes from it is told "lost" exactly if the stream no longer has it.
          schema: { enum: [position, checked], default: position }
        - { name: truncations, in: query, description: 'Has each tail send a "truncated", with its stream and first_kept, when the events before that have been deleted.', schema: { type: boolean, default: false } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                add: { $ref: "#/components/schemas/NewTails" }
      responses:
        "200":
          description: Server-sent events, whose data is one line of JSON.
          content:
            text/event-stream:
              schema:
                type: string
                description: >-
                  The first is "tails", with the set's id. Each stream then has an "open", its events as unnamed messages whose data is
                  an Event with its stream, and in the end a "dropped" or a "failed" that has an error and a message. The id of an "open" or
                  an event is what to give as "after" in order to resume that stream. An "error" ends the whole answer.
        default: { $ref: "#/components/responses/Error" }

  /v1/tails/{id}:
    parameters: [{ name: id, in: path, required: true, description: From the "tails" message., schema: { type: string } }]
    patch:
      operationId: changeTails
      tags: [streams]
      summary: Drop streams from a set of tails, and then add others.
      description: >-
        It needs the token that opened the set. Any node passes it on to the one that serves the set. Adding a stream that is in the set, or dropping one that is not, does nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                add: { $ref: "#/components/schemas/NewTails" }
                drop: { type: array, maxItems: 10000, items: { type: string }, description: "Keys, or the streams of tails that have none." }
      responses:
        "200":
          description: The change has been made. The set's own answer says when each new tail opens or fails.
          content:
            application/json:
              schema:
                type: object
                required: [tails]
                properties:
                  tails: { $ref: "#/components/schemas/Count", description: How many the set has now. }
        default: { $ref: "#/components/responses/Error" }

  /v1/feed:
    get:
      operationId: getFeed
      tags: [feed]
      summary: Whether the feed of all streams is on, and how far its groups have got.
      description: It lists the groups whose own streams the token may read or append to.
      responses:
        "200":
          description: The feed, and each group as of its last save.
          content:
            application/json:
              schema:
                type: object
                required: ["on", id, partitions, awaited, groups]
                properties:
                  "on": { type: boolean }
                  id: { $ref: "#/components/schemas/Count", description: The feed's own streams are under $feed/ID/. }
                  partitions: { $ref: "#/components/schemas/Count" }
                  awaited: { $ref: "#/components/schemas/Names", description: No worker starts until these nodes know of the feed. }
                  groups:
                    type: array
                    items:
                      type: object
                      required: [name, prefix, partitions_held, lag_millis, batches_behind, unfinished_streams]
                      properties:
                        name: { type: string }
                        prefix: { type: string }
                        partitions_held: { $ref: "#/components/schemas/Count", description: Those that have a live worker. }
                        lag_millis: { $ref: "#/components/schemas/Count", description: The age of the oldest news that is not yet handled. }
                        batches_behind: { $ref: "#/components/schemas/Count" }
                        unfinished_streams: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }

  /v1/feed/groups/{name}/workers:
    parameters: [{ name: name, in: path, required: true, description: The group is made if it is new., schema: { type: string, pattern: "^[A-Za-z0-9._-]{1,100}$" } }]
    post:
      operationId: startFeedWorker
      tags: [feed]
      summary: Work for a consumer group, for as long as the connection lasts.
      description: Needs the read right on the whole prefix, and the append right on $feed/ID/groups/NAME/.
      parameters:
        - { name: Streamlift-Incarnation, in: header, description: From an earlier "worker" message. The worker continues that group or gets "deleted" and never makes a group., schema: { type: string } }
        - { name: Streamlift-Heartbeats, in: header, description: If true then others may take the partitions after about 12 s without a request to acknowledge., schema: { type: boolean } }
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                prefix: { type: string, default: "", description: Of the streams that the group follows. All its workers must give the same. }
                from: { enum: [start, end], default: end, description: Where a new group begins. }
      responses:
        "200":
          description: Server-sent events, whose data is one line of JSON. The group exists by now.
          content:
            text/event-stream:
              schema:
                type: string
                description: >-
                  The first is "worker", with the worker's id and the group's incarnation. Each item then has its number as its id, counted from 1. They are "events"
                  (stream, events), "skipped" (stream, from, to_exclusive), "truncated" (stream, first_kept), "deleted" (stream), "recovered"
                  (stream, recovery_epoch, cut), "fell_behind" (partition) and "vouched" (count). A stream's next item comes only once its last
                  has been acknowledged. An "error" ends the answer.
        default: { $ref: "#/components/responses/Error" }

  /v1/feed/workers/{id}/ack:
    parameters: [{ name: id, in: path, required: true, description: From the "worker" message., schema: { type: string } }]
    post:
      operationId: acknowledgeFeedItems
      tags: [feed]
      summary: Say that every item up to a number has been handled.
      description: >-
        It needs the token that started the worker. Any node passes it on to the one that runs the worker. It is safe to repeat. A worker ends if its oldest item is not acknowledged for 60 s.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [through]
              properties:
                through: { $ref: "#/components/schemas/Count" }
                also: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Count" }, description: Later items that have been handled too. }
      responses:
        "200":
          description: The group's next save will have it.
          content:
            application/json:
              schema:
                type: object
                required: [unacknowledged]
                properties:
                  unacknowledged: { $ref: "#/components/schemas/Count", description: How many later items have been sent. }
        default: { $ref: "#/components/responses/Error" }

  /v1/waves:
    post:
      operationId: startWave
      tags: [waves]
      summary: Bring every stream with a prefix to a factor, while it goes on serving.
      description: Needs the right to operate on the prefix, as does everything else about a wave. Once it has run to its end, new streams there start at its factor.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [prefix, factor]
              properties:
                prefix: { type: string, description: Empty for every stream. }
                factor: { $ref: "#/components/schemas/Factor" }
                onto: { $ref: "#/components/schemas/Names", description: The only nodes that the streams may end up on. }
                cap_bytes_per_second: { $ref: "#/components/schemas/Count", description: For each node; 0 is no cap. }
                existing_only: { type: boolean, description: Leave the factor of new streams as it is. }
                finish_in_seconds: { $ref: "#/components/schemas/Count", description: Go fast enough to end within this even if appends notice; 0 is no deadline. }
      responses: &wave
        "200":
          description: The wave as it now is.
          content: { application/json: { schema: { $ref: "#/components/schemas/Wave" } } }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: listWaves
      tags: [waves]
      summary: The waves that the caller may administer.
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [waves]
                properties:
                  waves: { type: array, items: { $ref: "#/components/schemas/Wave" } }
        default: { $ref: "#/components/responses/Error" }

  /v1/waves/{id}:
    parameters: [$ref: "#/components/parameters/Wave"]
    get: { operationId: getWave, tags: [waves], summary: How far a wave has come., responses: *wave }

  /v1/waves/{id}/appends:
    parameters: [$ref: "#/components/parameters/Wave"]
    get:
      operationId: getWaveAppends
      tags: [waves]
      summary: How much of the traffic of a wave's streams has reached its goal.
      responses:
        "200":
          description: From a sample of the last ten seconds' appends to its streams. A drain, and a wave that has ended, have none.
          content:
            application/json:
              schema:
                type: object
                required: [sampled]
                properties:
                  sampled: { $ref: "#/components/schemas/Count" }
                  share_at_goal: { type: number, description: From 0 to 1. It is absent if fewer than ten appends were sampled. }
        default: { $ref: "#/components/responses/Error" }

  /v1/waves/{id}/pause:
    parameters: [$ref: "#/components/parameters/Wave"]
    post: { operationId: pauseWave, tags: [waves], summary: Begin no more moves. Those begun are finished., responses: *wave }

  /v1/waves/{id}/resume:
    parameters: [$ref: "#/components/parameters/Wave"]
    post: { operationId: resumeWave, tags: [waves], summary: Go on after a pause., responses: *wave }

  /v1/waves/{id}/cancel:
    parameters: [$ref: "#/components/parameters/Wave"]
    post: { operationId: cancelWave, tags: [waves], summary: End it for good. Each stream stays as far as it got., responses: *wave }

  /v1/nodes/{name}/maintenance:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
    put:
      operationId: beginMaintenance
      tags: [operations]
      summary: Have a node hand over its leads, and start no repair for its absence. It needs cluster version 4.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [seconds]
              additionalProperties: false
              properties:
                seconds: { type: integer, minimum: 1, maximum: 86400, description: From now. It replaces any earlier time. }
      responses: &maintenance
        "200":
          description: The registry has stored it.
          content:
            application/json:
              schema:
                type: object
                required: [maintenance_seconds_left]
                properties:
                  maintenance_seconds_left: { $ref: "#/components/schemas/Count" }
        default: { $ref: "#/components/responses/Error" }
    delete: { operationId: endMaintenance, tags: [operations], summary: End a node's maintenance now., responses: *maintenance }

  /v1/cluster:
    get:
      operationId: cluster
      tags: [operations]
      summary: Nodes, registry members, and streams by factor and condition.
      responses:
        "200":
          description: As the registry sees it.
          content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/cluster/activity:
    get:
      operationId: activity
      tags: [operations]
      summary: Append latency and the progress of waves over time, and each node's load.
      description: Needs the right to operate on the whole cluster. The registry keeps it in memory only.
      parameters:
        - { name: seconds, in: query, schema: { type: integer, minimum: 1, maximum: 86400, default: 600 } }
      responses:
        "200":
          description: In steps of 1 s for up to 12 minutes, of 10 s for up to 2 hours, and otherwise of 2 minutes.
          content: { application/json: { schema: { $ref: "#/components/schemas/Activity" } } }
        default: { $ref: "#/components/responses/Error" }

  /v1/factor-defaults:
    get:
      operationId: listFactorDefaults
      tags: [waves]
      summary: The factors with which new streams are created, for the prefixes on which the caller may operate.
      responses:
        "200":
          description: In the order of their prefixes. A new stream gets that of the longest that its name has, or else the cluster's default_factor.
          content:
            application/json:
              schema:
                type: object
                required: [defaults]
                properties:
                  defaults:
                    type: array
                    items:
                      type: object
                      required: [prefix, factor]
                      properties:
                        prefix: { type: string }
                        factor: { $ref: "#/components/schemas/Factor" }
        default: { $ref: "#/components/responses/Error" }

  /v1/audit:
    get:
      operationId: listAudit
      tags: [operations]
      summary: Administrative changes, erasures and deletions for good, each with its caller.
      description: Needs the right to operate on the whole cluster.
      parameters:
        - { name: after, in: query, description: The number of the last entry that the caller has. Without it the newest are given., schema: { type: integer, minimum: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: Oldest first. A gap in the numbers means that those entries are no longer kept.
          content:
            application/json:
              schema:
                type: object
                required: [entries, last_number]
                properties:
                  last_number: { $ref: "#/components/schemas/Count" }
                  entries:
                    type: array
                    items:
                      type: object
                      required: [number, time, caller, address, action, detail]
                      properties:
                        number: { $ref: "#/components/schemas/Count" }
                        time: { $ref: "#/components/schemas/Time" }
                        caller: { type: string }
                        address: { type: string }
                        action: { type: string }
                        detail: { type: string }
        default: { $ref: "#/components/responses/Error" }

  /healthz:
    get:
      operationId: health
      tags: [operations]
      summary: Whether this node serves, and whether it is fit to lead streams.
      security: []
      parameters:
        - { name: require, in: query, description: Answer 503 unless the node is fit., schema: { const: fit } }
      responses:
        "200":
          description: It does.
          content: { application/json: { schema: { type: object, properties: { status: { const: serving }, fitness: { enum: [fit, busy, slow] }, demoted: { type: boolean } } } } }
        "503": { $ref: "#/components/responses/Error", description: "It is starting or stopping, or is not fit, or is cut off, though fitness was required." }

  /readyz:
    get:
      operationId: readiness
      tags: [operations]
      summary: Whether this node has caught up since its start, so that the next may be restarted.
      security: []
      responses:
        "200":
          description: It has.
          content: { application/json: { schema: { type: object, properties: { status: { const: ready } } } } }
        "503": { $ref: "#/components/responses/Error", description: "It is starting, catching up, stopping, or cut off from most of its cluster." }

  /readyz/fail-open:
    get:
      operationId: readinessFailingOpen
      tags: [operations]
      summary: As /readyz, but a node that is cut off stays ready if it and the peers that it reaches may be all that is left.
      security: []
      responses:
        "200":
          description: It is ready.
          content: { application/json: { schema: { type: object, properties: { status: { const: ready } } } } }
        "503": { $ref: "#/components/responses/Error", description: "It is starting, catching up, stopping, or surely a worse choice than other nodes." }

  /metrics:
    get:
      operationId: nodeMetrics
      tags: [operations]
      summary: This node's figures, for Prometheus.
      responses: &metrics
        "200": { description: The text format., content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Error" }

  /metrics/cluster:
    get: { operationId: clusterMetrics, tags: [operations], summary: The registry's figures. Scrape only a few nodes., responses: *metrics }

  /:
    get:
      operationId: console
      tags: [operations]
      summary: The console.
      security: []
      responses: { "200": { description: A page., content: { text/html: {} } } }

  /console/{file}:
    get:
      operationId: consoleFile
      tags: [operations]
      summary: The console's own scripts and styles.
      security: []
      parameters: [{ name: file, in: path, required: true, schema: { type: string } }]
      responses:
        "200": { description: The file., content: { text/javascript: {}, text/css: {}, image/svg+xml: {} } }
        default: { $ref: "#/components/responses/Error" }

  /openapi.yaml:
    get:
      operationId: openApi
      tags: [operations]
      summary: This description.
      security: []
      responses: { "200": { description: OpenAPI 3.1., content: { application/yaml: {} } } }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: From "streamlift token create". Needed only on a secured cluster. }

  parameters:
    Name:
      name: name
      in: path
      required: true
      description: 1 to 255 bytes of UTF-8 without control characters, percent-encoded, so that a slash is %2F.
      schema: { type: string }
    Wave: { name: id, in: path, required: true, schema: { type: integer } }

  responses:
    Kept:
      description: What the stream keeps now.
      content:
        application/json:
          schema:
            type: object
            required: [first_position, next_position, epoch]
            properties:
              epoch: { $ref: "#/components/schemas/Epoch" }
              first_position: { $ref: "#/components/schemas/Count", description: The next position if no event is kept. }
              next_position: { $ref: "#/components/schemas/Count" }
              max_age_seconds: { $ref: "#/components/schemas/Count", description: If there is such a limit. }
              max_count: { $ref: "#/components/schemas/Count", description: If there is such a limit. }
    Error:
      description: A code for programs, and a message for people. condition_required and wrong_epoch also say what the stream keeps.
      content:
        application/json:
          schema:
            type: object
            required: [error, message]
            properties:
              error:
                enum:
                  - malformed # 400
                  - condition_required # 400
                  - unauthenticated # 401
                  - forbidden # 403
                  - cross_site # 403
                  - no_such_stream # 404
                  - not_found # 404
                  - method_not_allowed # 405
                  - wrong_position # 409
                  - wrong_epoch # 409
                  - wrong_version # 409
                  - lost # 410
                  - deleted # 410
                  - too_large # 413
                  - rate_limited # 429, with Retry-After
                  - internal # 500
                  - refused # 503
                  - unknown # 504
              message: { type: string }
              next_position: { $ref: "#/components/schemas/Count", description: With wrong_position too. }
              first_position: { $ref: "#/components/schemas/Count" }
              epoch: { $ref: "#/components/schemas/Epoch" }
              max_age_seconds: { $ref: "#/components/schemas/Count" }
              max_count: { $ref: "#/components/schemas/Count" }
              version: { $ref: "#/components/schemas/Count", description: Of the defaults for retention. }
              ids: { type: array, items: { $ref: "#/components/schemas/Id" }, description: Of an append whose outcome is unknown. }

  schemas:
    Count: { type: integer, format: int64, minimum: 0 }
    Epoch: { type: integer, minimum: 1, description: 1 for a stream that is new or does not exist. Every change of retention and every move raises it. }
    Factor: { type: integer, minimum: 1, maximum: 5 }
    Id: { type: string, format: uuid }
    Time: { type: string, format: date-time }
    Names: { type: array, items: { type: string } }

    NewTails:
      type: array
      maxItems: 10000
      items:
        type: object
        description: It starts at 0 unless it has from or after.
        required: [stream]
        properties:
          stream: { type: string }
          key: { type: string, description: 'Names the tail in place of its stream, so that a set can follow one stream several times. Its named messages have the key, and a message named "events" comes before each run of its events.' }
          from: { anyOf: [{ $ref: "#/components/schemas/Count" }, { const: end }] }
          after: { type: string, pattern: "^[-+]?[0-9]+(@[0-9]+)?(~[-_0-9A-Za-z]{32})?$", description: The last id that the stream's earlier tail was sent. }

    NewEvent:
      type: object
      description: At most 1 MiB, and 4 MiB in one append. It has data or data_base64, and may have metadata likewise.
      properties:
        id: { $ref: "#/components/schemas/Id", description: Give one if you may send the event again. }
        type: { type: string }
        data: { description: Any JSON. Numbers keep their spelling. }
        data_base64: { type: string, contentEncoding: base64 }
        metadata: { description: Any JSON. }
        metadata_base64: { type: string, contentEncoding: base64 }

    Event:
      type: object
      required: [position, id, type, time]
      properties:
        position: { $ref: "#/components/schemas/Count" }
        id: { $ref: "#/components/schemas/Id" }
        type: { type: string }
        time: { $ref: "#/components/schemas/Time", description: By the leader's clock. }
        erased: { const: true, description: "If it has been erased. It then has no metadata, and data_base64 is empty." }
        erasure: { const: true, description: "If it has erased the events whose positions its data lists. An append cannot set this." }
        data: { description: If it is JSON. }
        data_base64: { type: string, contentEncoding: base64, description: "If it is not, or if data differs from the bytes that were stored, as by a space." }
        metadata: { description: If there is any and it is JSON. }
        metadata_base64: { type: string, contentEncoding: base64 }

    Diagnosis:
      type: object
      required: [stream, epoch, factor, why, replicas]
      properties:
        stream: { type: string }
        epoch: { type: integer }
        factor: { $ref: "#/components/schemas/Factor" }
        unreachable: { type: boolean, description: Too few of its nodes answer to tell whether it serves. }
        why: { type: string, description: What is being done for the stream or why nothing is. }
        replicas:
          type: array
          items:
            type: object
            description: Only a node that answers gives more than the first three.
            required: [node, role, state]
            properties:
              node: { type: string }
              role: { enum: [leader, member, sync] }
              state: { enum: [up, unreachable, down, retired] }
              epoch: { type: integer }
              committed_end: { $ref: "#/components/schemas/Count" }
              end: { $ref: "#/components/schemas/Count" }
              waits_for: { $ref: "#/components/schemas/Names", description: Who must vouch for this copy after a crash. }

    Wave:
      type: object
      required: [id, state, selected, upgraded, lost, counted, obstacle, kind, prefix, selection, factor, onto, cap_bytes_per_second, started]
      properties:
        id: { type: integer }
        state: { enum: [running, paused, cancelled, done, overruled] }
        selected: { $ref: "#/components/schemas/Count" }
        upgraded: { $ref: "#/components/schemas/Count" }
        lost: { $ref: "#/components/schemas/Count", description: Selected streams that are lost and were left out. }
        counted: { type: boolean, description: False while selected still rises. }
        obstacle: { type: string, description: Why some streams are not moving; or empty. }
        kind: { enum: [upgrade, drain, rebalance] }
        prefix: { type: string }
        selection: { type: string, description: All that selects its streams in words. }
        factor: { type: integer, description: 0 if each stream keeps its own. }
        onto: { $ref: "#/components/schemas/Names" }
        cap_bytes_per_second: { $ref: "#/components/schemas/Count" }
        started: { $ref: "#/components/schemas/Time" }
        ended: { $ref: "#/components/schemas/Time" }

    Cluster:
      type: object
      required: [cluster, healthy, cluster_version, default_factor, grace_seconds, streams, nodes, registry]
      properties:
        cluster: { $ref: "#/components/schemas/Id" }
        healthy: { type: boolean, description: "Every process is up and ready, and no stream is degraded, waiting or lost." }
        vouch_advice: { type: string, description: "Present while streams wait for a proof of restarted nodes' disks, which `streamlift cluster vouch` can stand in for." }
        cluster_version: { type: integer, description: The version of its rules and formats. Only `streamlift cluster finalize` raises it. }
        default_factor: { $ref: "#/components/schemas/Factor" }
        grace_seconds: { type: integer, description: How long a node may be down before repair starts. }
        streams:
          type: object
          required: [total, by_factor, syncing, degraded, waiting, lost]
          properties:
            total: { $ref: "#/components/schemas/Count" }
            by_factor: { type: object, additionalProperties: { $ref: "#/components/schemas/Count" } }
            syncing: { $ref: "#/components/schemas/Count", description: Being copied to further nodes. No cause for alarm. }
            degraded: { $ref: "#/components/schemas/Count", description: Serving with a member down. }
            waiting: { $ref: "#/components/schemas/Count", description: "Not serving until a node comes back, or unreachable but not `unknown`." }
            unreachable: { $ref: "#/components/schemas/Count", description: "Those of `waiting` and `unknown` whose nodes are silent. They may serve on the far side of a partition." }
            unknown: { $ref: "#/components/schemas/Count", description: "Their node runs but cannot reach the registry. They serve, unless they need it just now." }
            lost: { $ref: "#/components/schemas/Count", description: Their majority is retired. }
        nodes:
          type: array
          description: Every node there has been. A retired one may share its name with its successor.
          items:
            type: object
            required: [id, name, zone, address, http, state, draining, proven, readiness, replicas, leads, used_bytes, free_bytes]
            properties:
              id: { type: integer }
              name: { type: string }
              zone: { type: string }
              address: { type: string }
              http: { type: string }
              state: { enum: [up, down, retired] }
              draining: { type: boolean }
              maintenance_seconds_left: { $ref: "#/components/schemas/Count", description: 0 unless it is in maintenance. }
              demoted: { type: boolean, description: Whether it leaves the lead to other members because it is much later than its peers. }
              proven: { type: boolean, description: False from a restart until none of its replicas needs a particular peer in order to vote. }
              readiness:
                enum: [unproven, unreachable, full, catching_up, backlogged, wrong_clock, ready]
                description: Whether a node that is up could stand in for a peer that fails, and if not, why.
              replicas: { $ref: "#/components/schemas/Count" }
              leads: { $ref: "#/components/schemas/Count" }
              used_bytes: { $ref: "#/components/schemas/Count" }
              free_bytes: { $ref: "#/components/schemas/Count" }
              disk_nearly_full: { type: boolean, description: "Whether its disk is 90% full, counting files that are not the node's." }
              versions: { type: array, items: { type: integer }, description: "The cluster versions that it serves, as of its last start. Empty once it is retired." }
        registry:
          type: array
          items:
            type: object
            required: [name, address, leader, up]
            properties:
              name: { type: string }
              address: { type: string }
              leader: { type: boolean }
              up: { type: boolean }
              versions: { type: array, items: { type: integer }, description: The cluster versions that it serves. Empty if it does not answer. }

    Activity:
      type: object
      required: [time, step_seconds, points, nodes]
      properties:
        time: { $ref: "#/components/schemas/Time", description: Now by the registry's clock. }
        step_seconds: { type: integer }
        points:
          type: array
          items:
            type: object
            required: [time, appends, turned_away, p50_ms, p99_ms, upgraded]
            properties:
              time: { $ref: "#/components/schemas/Time", description: The end of the step. }
              appends: { $ref: "#/components/schemas/Count" }
              turned_away: { $ref: "#/components/schemas/Count", description: Requests refused or timed out. }
              p50_ms: { type: number }
              p99_ms: { type: number, description: Measured at the leaders. 0 if there were no appends. }
              upgraded: { type: object, description: By the id of each running wave., additionalProperties: { type: integer } }
              moved: { type: object, description: How many of those the wave moved itself. The first and the last point may lack it., additionalProperties: { type: integer } }
        nodes:
          type: array
          items:
            type: object
            required: [id, appends_per_second, p99_ms, copied_bytes_per_second]
            properties:
              id: { type: integer }
              appends_per_second: { $ref: "#/components/schemas/Count" }
              p99_ms: { type: number }
              copied_bytes_per_second: { $ref: "#/components/schemas/Count" }
