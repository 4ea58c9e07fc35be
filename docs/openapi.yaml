openapi: 3.1.0
info:
  title: Cuckoo Stage HTTP API
  version: "1"
  description: Served by every coordinator. api.md explains retries, paging, events and limits.
servers:
  - url: http://127.0.0.1:7400
security:
  - ApiKey: []

paths:
  /v1/status:
    get:
      operationId: get_status
      summary: List the nodes and the capacity
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/webtransport-certificates:
    get:
      operationId: list_certificate_hashes
      summary: List the hashes of the certificates that mixers present to browsers in the next 4 days
      security: []
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                type: object
                required: [sha256]
                properties:
                  sha256: {type: array, items: {type: string, description: Base64.}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node_id}:
    delete:
      operationId: retire_node
      summary: Remove a node that is down from the status; drain a store first
      parameters:
        - $ref: "#/components/parameters/NodeId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{node_id}/drain:
    post:
      operationId: drain_node
      summary: Start draining a mixer or store; repeat until its state is drained
      parameters:
        - $ref: "#/components/parameters/NodeId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms:
    post:
      operationId: create_room
      summary: Admit a room, or refuse it with no_capacity
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/ElapsedMs"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/NewRoom"}}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Room"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_rooms
      summary: List the rooms by id
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/PageToken"
        - $ref: "#/components/parameters/Primary"
      responses:
        "200":
          description: JSON, or with the Accept header application/x-protobuf a cuckoo.api.RoomPage.
          content:
            application/json: {schema: {$ref: "#/components/schemas/RoomPage"}}
            application/x-protobuf: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room_id}:
    get:
      operationId: get_room
      summary: Show a room with each member's link quality
      parameters:
        - $ref: "#/components/parameters/RoomId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Room"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room_id}/tickets:
    post:
      operationId: create_ticket
      summary: Issue the ticket with which one user joins the room
      parameters:
        - $ref: "#/components/parameters/RoomId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewTicket"}}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Ticket"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room_id}/invitations:
    post:
      operationId: create_invitation
      summary: Create a link with which anyone joins the room in one role
      parameters:
        - $ref: "#/components/parameters/RoomId"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/NewInvitation"}}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Invitation"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_invitations
      summary: List the room's valid invitations
      parameters:
        - $ref: "#/components/parameters/RoomId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/InvitationList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/invitations:
    post:
      operationId: create_member_invitation
      summary: Invite singers or listeners, as a host who came by an invitation
      security: [Ticket: []]
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/NewInvitation"}}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Invitation"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_member_invitations
      summary: List the invitations for singers and listeners, as such a host
      security: [Ticket: []]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/InvitationList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/takes/{take_id}/links:
    post:
      operationId: create_member_link
      summary: Sign a link to a take that was stopped after the guest came
      security: [Ticket: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/NewLink"}}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Link"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/invitation:
    get:
      operationId: get_invitation
      summary: Show the invitation if it is valid
      security: [InvitationToken: []]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Invitation"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/invitation/guests:
    post:
      operationId: create_guest
      summary: Assign a user id to a guest, and issue the guest's ticket
      security: [InvitationToken: []]
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/NewGuest"}}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Guest"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room_id}/commands:
    post:
      operationId: send_command
      summary: Apply a command as the app's backend
      parameters:
        - $ref: "#/components/parameters/RoomId"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Command"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RoomEvent"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/rooms/{room_id}/takes:
    get:
      operationId: list_room_takes
      summary: List a room's open and finished takes, oldest first
      parameters:
        - $ref: "#/components/parameters/RoomId"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/TakePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/join:
    post:
      operationId: join_room
      summary: Take or regain a seat in the ticket's room
      security: [Ticket: []]
      parameters:
        - name: Token-First
          in: header
          description: Sets requests_token_first.
          schema: {type: string, enum: ["true"]}
        - name: Requested-By-Primary
          in: header
          description: Sets is_requested_by_primary.
          schema: {type: string, enum: ["true"]}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JoinRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/JoinGrant"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/room:
    get:
      operationId: get_member_room
      summary: Show the ticket's room with each member's link quality, as its primary sees it
      security: [Ticket: []]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Room"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/commands:
    post:
      operationId: send_member_command
      summary: Apply a command as the ticket's member
      security: [Ticket: []]
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - name: Instance-Id
          in: header
          description: The instance_id of the join. The command is rejected if another instance has the seat. A member's own leave requires it.
          schema: {$ref: "#/components/schemas/Id"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Command"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RoomEvent"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/uploads:
    post:
      operationId: upload_frames
      summary: Add frames that no mixer saved, or a declaration, to the member's stem
      description: See "Late upload" in protocol.md.
      security: [UploadToken: []]
      requestBody:
        required: true
        content: {audio/vnd.cuckoo.upload.v1: {}}
      responses:
        "200":
          description: Every frame is saved, except those of refused_ranges.
          content: {application/json: {schema: {$ref: "#/components/schemas/UploadResponse"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/songs:
    post:
      operationId: add_song
      summary: Store a backing track; the same audio gets the same id and the new title
      parameters:
        - $ref: "#/components/parameters/Title"
      requestBody:
        required: true
        content: {audio/*: {}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredSong"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: list_songs
      summary: List the stored songs by id
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SongPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/songs/{song_id}:
    get:
      operationId: get_song
      summary: Show a stored song with its lyrics
      parameters:
        - $ref: "#/components/parameters/SongId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredSong"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_song
      summary: Delete a stored song
      parameters:
        - $ref: "#/components/parameters/SongId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/songs/{song_id}/lyrics:
    post:
      operationId: set_lyrics
      summary: Replace the song's lyrics with those of an LRC file
      parameters:
        - $ref: "#/components/parameters/SongId"
      requestBody:
        required: true
        content: {text/x-lrc: {}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredSong"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/songs/{song_id}/track:
    get:
      operationId: get_track
      summary: Download the backing track as 48 kHz stereo
      parameters:
        - $ref: "#/components/parameters/SongId"
      responses:
        "200":
          description: OK
          content: {audio/flac: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/songs:
    get:
      operationId: list_member_songs
      summary: List the stored songs, as a member who may choose the song
      security: [Ticket: []]
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SongPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/songs/{song_id}:
    get:
      operationId: get_member_song
      summary: Show the room's song, or any as such a member
      security: [Ticket: []]
      parameters:
        - $ref: "#/components/parameters/SongId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredSong"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/member/songs/{song_id}/track:
    get:
      operationId: get_member_track
      summary: Download that song's backing track
      security: [Ticket: []]
      parameters:
        - $ref: "#/components/parameters/SongId"
      responses:
        "200":
          description: OK
          content: {audio/flac: {}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: list_events
      summary: Read the feed of room, member and take events
      parameters:
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/WaitSeconds"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes:
    get:
      operationId: list_takes
      summary: List all finished takes, newest first
      parameters:
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/TakePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}:
    get:
      operationId: get_take
      summary: Show a take and, once it is finished, its manifest
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Take"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: delete_take
      summary: Delete a finished take
      parameters:
        - $ref: "#/components/parameters/TakeId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/links:
    post:
      operationId: create_link
      summary: Sign a link to the take
      parameters:
        - $ref: "#/components/parameters/TakeId"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/NewLink"}}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Link"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/link:
    get:
      operationId: get_link
      summary: Show what the link allows, and the take's current versions
      security: [LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/LinkDescription"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/revocations:
    post:
      operationId: revoke_links
      summary: Revoke one link of a finished take, or all of them
      parameters:
        - $ref: "#/components/parameters/TakeId"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/song:
    get:
      operationId: get_take_song
      summary: Show the title and lyrics of the take's song
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/TakeSong"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/saved-mix:
    get:
      operationId: get_saved_mix
      summary: Show the mix that the take's renditions have
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedMix"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: save_mix
      summary: Replace that mix. A link needs its participant_token
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - name: If-Match
          in: header
          description: The etag of the mix to replace. If another one is saved, the status is 412.
          schema: {type: string}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Mix"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SavedMix"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/rendition:
    get:
      operationId: get_rendition
      summary: Download the finished performance, in stereo
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Version"
        - $ref: "#/components/parameters/RenditionFormat"
        - $ref: "#/components/parameters/Range"
      responses:
        "200": {$ref: "#/components/responses/Audio"}
        "206": {$ref: "#/components/responses/Audio"}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/rendition/description:
    get:
      operationId: get_rendition_description
      summary: Get the rendition's effective mix, duration and version
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Version"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RenditionDescription"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/rendition/peaks:
    get:
      operationId: get_rendition_peaks
      summary: Get the rendition's waveform
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Version"
        - $ref: "#/components/parameters/BucketCount"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RenditionPeaks"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/mix:
    get:
      operationId: get_mix
      summary: Download the mix of all singers
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Pass"
        - $ref: "#/components/parameters/GainDb"
        - $ref: "#/components/parameters/OffsetMs"
        - $ref: "#/components/parameters/CacheKey"
        - $ref: "#/components/parameters/Range"
      responses:
        "200": {$ref: "#/components/responses/Audio"}
        "206": {$ref: "#/components/responses/Audio"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: mix_over_backing
      summary: Download the mix of all singers over the backing file in the body
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Pass"
        - $ref: "#/components/parameters/GainDb"
        - $ref: "#/components/parameters/OffsetMs"
        - $ref: "#/components/parameters/BackingGainDb"
        - $ref: "#/components/parameters/BackingOffsetMs"
      requestBody:
        description: Up to 256 MiB in any common audio format. It is not kept.
        required: true
        content: {audio/*: {}}
      responses:
        "200": {$ref: "#/components/responses/Audio"}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/stems/{member_id}:
    get:
      operationId: get_stem
      summary: Download one singer's stem
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/MemberId"
        - $ref: "#/components/parameters/Format"
        - $ref: "#/components/parameters/Pass"
        - $ref: "#/components/parameters/CacheKey"
        - $ref: "#/components/parameters/Range"
      responses:
        "200": {$ref: "#/components/responses/Audio"}
        "206": {$ref: "#/components/responses/Audio"}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/peaks:
    get:
      operationId: get_peaks
      summary: Get each stem's waveform
      security: [ApiKey: [], LinkToken: []]
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/BucketCount"
        - $ref: "#/components/parameters/Pass"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/TakePeaks"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/frames:
    get:
      operationId: list_frames
      summary: List every stored frame, by member and then by stamp
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200": {$ref: "#/components/responses/Frames"}
        default: {$ref: "#/components/responses/Error"}
  /v1/takes/{take_id}/stems/{member_id}/frames:
    get:
      operationId: read_frames
      summary: Read one singer's frames in a range of positions
      parameters:
        - $ref: "#/components/parameters/TakeId"
        - $ref: "#/components/parameters/Revision"
        - $ref: "#/components/parameters/MemberId"
        - $ref: "#/components/parameters/Segment"
        - $ref: "#/components/parameters/FirstFrameIndex"
        - $ref: "#/components/parameters/FrameCount"
      responses:
        "200": {$ref: "#/components/responses/Frames"}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{user_id}:
    delete:
      operationId: erase_user
      summary: Remove the user's audio, name and id from every finished take
      parameters:
        - $ref: "#/components/parameters/UserId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/users/{user_id}/takes:
    get:
      operationId: list_user_takes
      summary: List the user's finished takes, newest first
      parameters:
        - $ref: "#/components/parameters/UserId"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/PageToken"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/TakePage"}}}
        default: {$ref: "#/components/responses/Error"}

webhooks:
  event:
    post:
      summary: One event, sent to each configured endpoint and signed as Standard Webhooks specifies
      security: []
      parameters:
        - {name: webhook-id, in: header, required: true, schema: {type: string}}
        - {name: webhook-timestamp, in: header, required: true, schema: {type: integer}}
        - {name: webhook-signature, in: header, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [type, timestamp, data]
              properties:
                type:
                  oneOf: [{$ref: "#/components/schemas/EventType"}, {const: events_lost}]
                timestamp: {type: string, format: date-time}
                data:
                  description: Empty in events_lost.
                  oneOf: [{$ref: "#/components/schemas/Event"}, {type: object, maxProperties: 0}]
      responses:
        "2XX": {description: Acknowledges the event. Any other response causes a retry.}

components:
  securitySchemes:
    ApiKey: {type: http, scheme: bearer, description: The api_key of client.toml.}
    Ticket: {type: http, scheme: bearer, description: From create_ticket or create_guest.}
    InvitationToken: {type: http, scheme: bearer, description: From create_invitation.}
    UploadToken: {type: http, scheme: bearer, description: From join_room.}
    LinkToken: {type: apiKey, in: query, name: token, description: From create_link.}

  parameters:
    RoomId:
      name: room_id
      in: path
      required: true
      schema: {$ref: "#/components/schemas/Id"}
    SongId:
      name: song_id
      in: path
      required: true
      schema: {$ref: "#/components/schemas/Id"}
    Title:
      name: title
      in: query
      required: true
      description: 1 to 256 bytes, not blank, without control characters.
      schema: {type: string}
    TakeId:
      name: take_id
      in: path
      required: true
      schema: {type: string, pattern: "^[0-9a-f]{16}-[0-9]+$"}
    Revision:
      name: revision
      in: query
      description: The take's revision. The default is the newest.
      schema: {type: integer, minimum: 1}
    CacheKey:
      name: cache_key
      in: query
      description: >-
        Has no effect on the response. A browser's audio element reuses what it has loaded from a
        URL, so set this to the take's manifest_revision.
      schema: {type: string}
    MemberId:
      name: member_id
      in: path
      required: true
      schema: {type: integer}
    UserId:
      name: user_id
      in: path
      required: true
      schema: {type: string}
    NodeId:
      name: node_id
      in: path
      required: true
      schema: {type: string}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Makes a retry return the first result.
      schema: {type: string, minLength: 1, maxLength: 255}
    ElapsedMs:
      name: Elapsed-Ms
      in: header
      description: On a hedged attempt, the time since the first. It counts toward the one-second limit.
      schema: {type: integer, minimum: 0, maximum: 60000, default: 0}
    Range:
      name: Range
      in: header
      description: One byte range. If-Range is honoured.
      schema: {type: string}
    Limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
    PageToken:
      name: page_token
      in: query
      description: The previous page's next_page_token.
      schema: {type: string}
    Primary:
      name: primary
      in: query
      description: Lists only the rooms of this mixer.
      schema: {type: string}
    Cursor:
      name: cursor
      in: query
      description: The previous page's cursor. Without it, the feed starts now.
      schema: {type: string}
    WaitSeconds:
      name: wait_s
      in: query
      description: How long to wait for the first event.
      schema: {type: integer, minimum: 0, maximum: 25, default: 0}
    Format:
      name: format
      in: query
      schema: {type: string, enum: [wav, flac, opus], default: wav}
    GainDb:
      name: gain_db
      in: query
      description: Gains from -120 to 24, by member id.
      schema: {type: string, examples: ["1:-6,2:3"]}
    BackingGainDb:
      name: backing_gain_db
      in: query
      schema: {type: number, minimum: -120, maximum: 24, default: 0}
    BackingOffsetMs:
      name: backing_offset_ms
      in: query
      description: >-
        Delays the backing file. The response has the header Cuckoo-Warning if that file's timing
        had to be guessed.
      schema: {type: number, minimum: -1000, maximum: 1000, default: 0}
    OffsetMs:
      name: offset_ms
      in: query
      description: Delays from -1000 to 1000, by member id.
      schema: {type: string, examples: ["2:-40"]}
    Pass:
      name: pass
      in: query
      description: >-
        Passes to render in place of the last one that was sung, each
        MEMBER_ID:SEGMENT or MEMBER_ID:SEGMENT:START_S-END_S. A stem's `ranges` name its segments.
      schema: {type: string, examples: ["1:3,2:3:60-92.5"]}
    RenditionFormat:
      name: format
      in: query
      schema: {type: string, enum: [m4a, mp3, opus, flac, wav], default: m4a}
    Version:
      name: version
      in: query
      description: From the rendition's description. Any other value gets 409.
      schema: {type: string}
    BucketCount:
      name: bucket_count
      in: query
      schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
    Segment:
      name: segment
      in: query
      required: true
      schema: {type: integer, minimum: 0}
    FirstFrameIndex:
      name: first_frame_index
      in: query
      required: true
      schema: {type: integer, minimum: 0, maximum: 2160000}
    FrameCount:
      name: frame_count
      in: query
      required: true
      schema: {type: integer, minimum: 1, maximum: 3000}

  responses:
    Error:
      description: Any status from 400 up.
      headers:
        Retry-After: {description: "Seconds; with 429, 503 and 504.", schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}
    Audio:
      description: 48 kHz. A stem or mix is mono from song position 0; a rendition is stereo from its trim.
      content: {audio/wav: {}, audio/flac: {}, audio/ogg: {}, audio/mp4: {}, audio/mpeg: {}}
    Frames:
      description: JSON, or with the Accept header application/x-protobuf a cuckoo.api.FramePage.
      content:
        application/json: {schema: {$ref: "#/components/schemas/FramePage"}}
        application/x-protobuf: {}

  schemas:
    Id: {type: string, pattern: "^[0-9a-f]{16}$"}
    ErrorResponse:
      type: object
      properties:
        error: {$ref: "#/components/schemas/ErrorDetail"}
    ErrorDetail:
      type: object
      required: [code, message]
      properties:
        code:
          type: string
          enum: [invalid_argument, unauthenticated, permission_denied, not_found, conflict,
                 rate_limited, no_capacity, unavailable, unknown_outcome, data_loss, internal]
        message: {type: string}
        server_unix_ms: {type: integer, format: int64, description: "The coordinator's time, in the 401 of an upload."}
    FramePage:
      type: object
      required: [frames]
      properties:
        frames: {type: array, items: {$ref: "#/components/schemas/Frame"}}
        next_page_token: {type: string}
    Frame:
      type: object
      required: [member_id, segment, frame_index, payload]
      properties:
        member_id: {type: integer}
        segment: {type: integer}
        frame_index: {type: integer}
        payload: {type: string, contentEncoding: base64, description: An Opus packet.}
    ClusterStatus:
      type: object
      description: An optional count is absent while the coordinator does not know it.
      required: [nodes, seat_capacity, reserved_seats, member_count, refusal_reason, is_stale]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        seat_capacity: {type: integer}
        reserved_seats: {type: integer}
        room_count: {type: integer}
        member_count: {type: integer}
        takeover_count: {type: integer, format: int64, description: Never falls within an incarnation.}
        incarnation: {type: integer, format: int64, description: Rises at each `cuckoo cluster recover`.}
        required_action: {type: string, description: Names the command without which etcd is not used.}
        unreachable_room_count: {type: integer, description: Rooms whose primary does not answer.}
        refusal_reason: {type: string, description: Not empty while a room of 8 seats is refused.}
        covered_loss: {$ref: "#/components/schemas/MixerLoss", description: The least among the mixers that are up.}
        shared_rack_group_count: {type: integer, description: Placement groups with two replicas in one rack.}
        is_stale: {type: boolean, description: The coordinator cannot reach etcd.}
    Node:
      type: object
      required: [id, role, pid, state, rack, address]
      properties:
        id: {type: string}
        role: {$ref: "#/components/schemas/NodeRole"}
        pid: {type: integer, description: Of the last run if the node is down.}
        state: {$ref: "#/components/schemas/NodeState"}
        rack: {type: string}
        address: {type: string}
        load: {$ref: "#/components/schemas/MixerLoad"}
        usage: {$ref: "#/components/schemas/StoreUsage"}
        waiting_group_count:
          type: integer
          description: Placement groups that have no quorum because this store is silent or empty. Absent if none.
        blocks_restarts:
          type: boolean
          description: Stores only. True if its placement groups would stop when another of their replicas restarts.
    NodeRole:
      type: string
      enum: [mixer, store, coordinator]
    NodeState:
      type: string
      enum: [up, draining, drained, unreachable, catching_up, down]
    MixerLoad:
      type: object
      required: [seat_capacity, reserved_seats, room_count, member_count, standby_room_count,
                 takeover_count, refusal_reason, thread_count, thread_seat_limit, max_room_seats,
                 failover_reserve, covered_loss]
      properties:
        seat_capacity: {type: integer, description: Excludes the failover reserve.}
        reserved_seats: {type: integer}
        room_count: {type: integer}
        member_count: {type: integer}
        standby_room_count: {type: integer}
        takeover_count: {type: integer, format: int64}
        refusal_reason: {type: string, description: Not empty while admission is closed.}
        thread_count: {type: integer}
        thread_seat_limit: {type: integer}
        failover_reserve: {$ref: "#/components/schemas/MixerLoss", description: The mixer's setting.}
        covered_loss: {$ref: "#/components/schemas/MixerLoss", description: What its free seats cover now.}
        max_room_seats: {type: integer, description: "The most seats that a new room can take now, up to 56."}
    MixerLoss:
      type: string
      enum: [none, one_mixer, two_mixers, rack]
      description: A failure of mixers after which the others stay within their seat limits.
    StoreUsage:
      type: object
      required: [group_count, free_bytes, capacity_bytes, incomplete_take_count]
      properties:
        group_count: {type: integer}
        free_bytes: {type: integer, format: int64}
        capacity_bytes: {type: integer, format: int64}
        incomplete_take_count: {type: integer, format: int64}
    NewRoom:
      type: object
      properties:
        seat_count: {type: integer, minimum: 2, maximum: 8, default: 8}
        preset: {$ref: "#/components/schemas/Preset", default: balanced}
        codec_profile: {$ref: "#/components/schemas/CodecProfile", default: standard}
        only_hosts_command: {type: boolean}
    CodecProfile:
      type: string
      enum: [standard, celt, any]
      description: >-
        With `celt`, members may leave libopus's prediction on, and the room takes a quarter more seats.
        With `any`, they may send any Opus, and it takes seven times its seats.
    Preset:
      type: string
      enum: [balanced, low_latency, smooth]
    Room:
      type: object
      required: [room_id, sequence, primary, standbys, playback, is_closed, members, is_reachable]
      properties:
        room_id: {$ref: "#/components/schemas/Id"}
        sequence: {type: integer, description: Of the last applied command.}
        settings: {$ref: "#/components/schemas/RoomSettings"}
        primary: {type: string, description: A mixer's node id.}
        standbys: {type: array, items: {type: string}}
        playback: {$ref: "#/components/schemas/Playback"}
        take_id: {type: string}
        song: {$ref: "#/components/schemas/Song"}
        is_closed: {type: boolean}
        members: {type: array, items: {$ref: "#/components/schemas/RoomMember"}}
        frame_index: {type: integer, description: The song position in 20 ms frames.}
        deadline_us: {type: integer, description: From a frame's end to its mix.}
        is_reachable: {type: boolean, description: False while the primary does not answer.}
    RoomSettings:
      type: object
      required: [seat_count, preset, only_hosts_command]
      properties:
        seat_count: {type: integer}
        preset: {$ref: "#/components/schemas/Preset"}
        codec_profile: {$ref: "#/components/schemas/CodecProfile"}
        only_hosts_command: {type: boolean}
    Playback:
      type: string
      enum: [stopped, playing, paused]
    Song:
      type: object
      properties:
        id: {type: string}
        track_hash: {type: string, description: The app's hash of the backing track.}
        frame_count: {type: integer, description: The take ends here. With 0 it ends only by stop.}
    RoomMember:
      type: object
      required: [id, user_id, name, role, is_ready, is_muted, gain_db]
      properties:
        id: {type: integer}
        user_id: {type: string}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        is_ready: {type: boolean, description: Has the chosen song's track.}
        is_muted: {type: boolean}
        gain_db: {type: number}
        is_connected: {type: boolean}
        link: {$ref: "#/components/schemas/LinkReport"}
    Role:
      type: string
      enum: [listener, singer, host]
    LinkReport:
      type: object
      required: [round_trip_us, uplink_delay_us, playout_delay_us, drift_ppm, mixed_frames,
                 concealed_frames, late_frames, playout_concealed_frames, longest_gap_ms]
      properties:
        round_trip_us: {type: integer}
        uplink_delay_us: {type: integer}
        playout_delay_us: {type: integer, description: From a frame's end to its playout.}
        drift_ppm: {type: integer}
        mixed_frames: {type: integer}
        concealed_frames: {type: integer, description: Missed the mix; late or lost.}
        late_frames: {type: integer, description: The first copy arrived after the deadline.}
        playout_concealed_frames: {type: integer}
        longest_gap_ms: {type: integer}
        frame_count: {type: integer, description: "For a take's singer, the duration that the counters cover, mutes included. Takes of earlier releases lack it."}
        is_partial:
          type: boolean
          description: >-
            In a take, its mixer changed. If that was a crash, the counters can lack the 1.25 s
            before it.
    RoomPage:
      type: object
      required: [rooms]
      properties:
        rooms: {type: array, items: {$ref: "#/components/schemas/Room"}}
        next_page_token: {type: string}
    NewTicket:
      type: object
      required: [user_id]
      properties:
        user_id: {type: string, description: The app's own id; 1 to 128 bytes.}
        name: {type: string, description: 1 to 128 bytes. Defaults to user_id.}
        role: {$ref: "#/components/schemas/Role", default: singer}
        expires_in_s: {type: integer, minimum: 1, maximum: 604800, default: 43200}
    Ticket:
      type: object
      required: [ticket, expires_unix_ms]
      properties:
        ticket: {type: string}
        expires_unix_ms: {type: integer, format: int64}
    Command:
      type: object
      required: [kind]
      properties:
        id: {$ref: "#/components/schemas/Id", description: Random. A retry carries the same id.}
        kind: {$ref: "#/components/schemas/CommandKind"}
        frame_index: {type: integer, minimum: 0, maximum: 720000, description: "For seek, below 720000. In a room's own stop, the song's end."}
        user_id: {type: string, description: The member concerned. Defaults to the sender.}
        song: {$ref: "#/components/schemas/Song"}
        flag: {type: boolean, description: "For set_ready, set_muted and leave."}
        gain_db: {type: number, minimum: -40, maximum: 12}
        take_number: {type: integer, description: Set only by mixers.}
        new_invitation: {$ref: "#/components/schemas/NewInvitation"}
        invitation_id: {type: integer, description: For revoke_invitation.}
        revokes_invitation: {type: boolean, description: "For remove: also revokes the invitation by which the user came."}
    CommandKind:
      type: string
      enum: [play, pause, seek, stop, join, leave, remove, close, set_song, set_ready, set_muted,
             set_gain, place, seal_take, finish_take, erase_user, lift_fence, invite,
             revoke_invitation]
    RoomEvent:
      type: object
      required: [sequence]
      properties:
        sequence: {type: integer}
        command: {$ref: "#/components/schemas/Command"}
        segment: {$ref: "#/components/schemas/Segment"}
        member: {$ref: "#/components/schemas/Member"}
        placement: {$ref: "#/components/schemas/Placement"}
        tick: {type: integer, description: When the event was decided.}
        is_imposed: {type: boolean, description: A host or the backend set this mute or gain.}
        coordinator_unix_ms: {type: integer, description: "In an invite, the time from which the invitation's lifetime counts."}
        erasure: {$ref: "#/components/schemas/UserErasure"}
        is_from_member: {type: boolean, description: A member sent the command.}
        unsettled_participant_mask: {$ref: "#/components/schemas/Id"}
        is_fenced: {type: boolean, description: Two stores synced a fence for each capture that the event ends.}
        is_capture_position_unknown: {type: boolean, description: "The room lost its clock, so the event does not apply to what the user may still be singing in the song of that time."}
        lifted_fence:
          type: object
          description: The fence that a lift_fence lifts.
          properties:
            member_id: {type: integer}
            number: {type: integer}
    UserErasure:
      type: object
      required: [last_sequence, member_ids]
      properties:
        last_sequence: {type: integer, description: The last event that has lost its user.}
        member_ids: {type: array, items: {type: integer}, description: The members who have a seat.}
    Segment:
      type: object
      required: [sequence, start_tick, take_number, start_frame_index, left_frame_index]
      properties:
        sequence: {type: integer}
        start_tick: {type: integer}
        take_number: {type: integer, description: 0 while members talk.}
        start_frame_index: {type: integer}
        left_frame_index: {type: integer}
    Member:
      type: object
      required: [id, seat_index, user_id, name, role, join_sequence, instance_id, first_tick,
                 is_muted, gain_db, is_ready]
      properties:
        id: {type: integer}
        seat_index: {type: integer}
        user_id: {type: string}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        join_sequence: {type: integer}
        instance_id: {$ref: "#/components/schemas/Id"}
        first_tick: {type: integer}
        is_muted: {type: boolean}
        gain_db: {type: number}
        is_ready: {type: boolean}
        is_name_public: {type: boolean, description: The ticket gave the name.}
        invitation_id: {type: integer, description: Set for a guest.}
    Placement:
      type: object
      required: [epoch, mixers]
      properties:
        epoch: {$ref: "#/components/schemas/Id"}
        mixers: {type: array, items: {$ref: "#/components/schemas/MixerEndpoint"}}
        has_unseen_members:
          type: boolean
          description: The primary has connected members and cannot reach a standby.
        needs_full_standby:
          type: boolean
          description: The primary has lost the stores, and all its peers are at their seat limits.
    MixerEndpoint:
      type: object
      required: [id, node_id, media_addresses]
      properties:
        id: {type: integer, format: int64}
        node_id: {type: string}
        media_addresses: {type: array, items: {type: string}}
        tunnel_addresses: {type: array, items: {type: string}}
        browser_port: {type: integer, description: Present if the mixer accepts browsers.}
        websocket_url: {type: string}
    TakePage:
      type: object
      required: [takes]
      properties:
        takes: {type: array, items: {$ref: "#/components/schemas/TakeSummary"}}
        next_page_token: {type: string}
    TakeSummary:
      type: object
      required: [take_id, state, started_unix_ms, frame_count, singers]
      properties:
        take_id: {type: string}
        state: {$ref: "#/components/schemas/TakeState"}
        started_unix_ms: {type: integer, format: int64, description: "0 means unknown: the take lost its room with etcd's data, and is not sealed yet."}
        song: {$ref: "#/components/schemas/Song"}
        frame_count: {type: integer, description: "The duration in frames of 20 ms, once the take is finished."}
        singers: {type: array, items: {$ref: "#/components/schemas/TakeSinger"}}
    TakeSinger:
      type: object
      required: [member_id, user_id, name]
      properties:
        member_id: {type: integer}
        user_id: {type: string}
        name: {type: string}
    TakeState:
      type: string
      enum: [recording, saving, finished, damaged]
      description: Only a list's entry can be damaged. The take's reads then get data_loss.
    JoinRequest:
      type: object
      required: [instance_id, protocol_version]
      properties:
        protocol_version: {type: integer, enum: [2], description: Of the wire protocol.}
        protocol_revision: {type: integer, minimum: 0, description: "The additions to that version that the client implements. The newest is 1; absent means 0."}
        instance_id: {$ref: "#/components/schemas/Id", description: Random per run of the app.}
        is_resumption: {type: boolean, description: This instance has joined before.}
        requests_token_first: {type: boolean, description: "A singer's grant may have no member: it then has the upload token, and takes no seat."}
        is_requested_by_primary: {type: boolean, description: The primary has lost etcd and asks for this rejoin.}
        room_time_ns:
          type: integer
          format: int64
          description: The client's room clock; 0 if unknown.
    JoinGrant:
      type: object
      required: [member_key, recent_events, upload_token]
      properties:
        state: {$ref: "#/components/schemas/RoomState"}
        member: {$ref: "#/components/schemas/Member"}
        member_key: {type: string, contentEncoding: base64}
        upload_token: {type: string}
        capture_proofs:
          type: array
          items: {type: string, contentEncoding: base64}
          description: A signed capture proof for each open take in which the member may sing. See protocol.md.
        tick: {type: integer, description: The room clock when the mixer answered.}
        recent_events: {type: array, items: {$ref: "#/components/schemas/RoomEvent"}}
    UploadResponse:
      type: object
      required: [refused_ranges, undeclared_take_numbers]
      properties:
        refused_ranges: {type: array, items: {$ref: "#/components/schemas/FrameRun"}}
        undeclared_take_numbers:
          type: array
          items: {type: integer}
          description: The next few takes for which the client instance owes a declaration, ascending.
        has_seat: {type: boolean, description: "The instance has its seat or can still get one, so it can come to owe later takes."}
        last_listed_take_number: {type: integer, description: "If not 0, the list covers only the takes up to this number."}
        missing_frame_count: {type: integer, description: How many of the request's counted_ranges the stem lacks.}
    RoomState:
      type: object
      required: [room_id, sequence, members, segments, playback, take_number, resume_frame_index,
                 is_closed, writable_take_numbers]
      properties:
        room_id: {$ref: "#/components/schemas/Id"}
        sequence: {type: integer}
        settings: {$ref: "#/components/schemas/RoomSettings"}
        placement: {$ref: "#/components/schemas/Placement"}
        members: {type: array, items: {$ref: "#/components/schemas/Member"}}
        segments: {type: array, items: {$ref: "#/components/schemas/Segment"}}
        playback: {$ref: "#/components/schemas/Playback"}
        take_number: {type: integer}
        resume_frame_index: {type: integer}
        song: {$ref: "#/components/schemas/Song"}
        is_closed: {type: boolean}
        writable_take_numbers: {type: array, items: {type: integer}}
    EventPage:
      type: object
      required: [events, cursor]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        cursor: {type: string}
    Event:
      type: object
      required: [type, room_id, sequence]
      properties:
        type: {$ref: "#/components/schemas/EventType"}
        room_id: {$ref: "#/components/schemas/Id"}
        sequence: {type: integer, description: The room's sequence after the event. 0 in take_revised and history_unverified.}
        revision: {type: integer, description: "The take's new one, in take_revised."}
        take_id: {type: string}
        command: {$ref: "#/components/schemas/Command"}
    EventType:
      type: string
      enum: [room_created, room_closed, room_moved, song_changed, playback_resumed, playback_paused,
             position_changed, member_joined, member_left, member_removed, member_changed,
             take_started, take_stopped, take_finished, take_revised, history_unverified]
    Take:
      type: object
      required: [take_id, state, frame_count, revision, manifest_revision, is_complete, stems]
      properties:
        take_id: {type: string}
        state: {$ref: "#/components/schemas/TakeState"}
        description: {$ref: "#/components/schemas/TakeDescription"}
        frame_count: {type: integer, description: The length of every rendered file.}
        revision: {type: integer, description: Rises when late frames or declarations arrive.}
        manifest_revision: {type: integer, description: revision plus the erased members' count.}
        is_complete: {type: boolean, description: Every stem is complete and it was not interrupted.}
        has_unreachable_frames:
          type: boolean
          description: Present only if true. The take lacks saved frames that no reachable store had intact at the seal. They are not known to be lost, and make a later revision if a store returns with them.
        stems: {type: array, items: {$ref: "#/components/schemas/Stem"}}
    TakeDescription:
      type: object
      required: [room_id, number, started_unix_ms, segments, participants, stop_sequence,
                 is_sealing]
      properties:
        room_id: {$ref: "#/components/schemas/Id"}
        number: {type: integer}
        song: {$ref: "#/components/schemas/Song"}
        started_unix_ms: {type: integer, format: int64}
        segments:
          type: array
          items: {$ref: "#/components/schemas/Segment"}
          description: A segment of the song ends at the next one's left_frame_index, which never passes the song's end.
        participants: {type: array, items: {$ref: "#/components/schemas/Participant"}}
        stop_sequence: {type: integer}
        is_sealing: {type: boolean}
        is_interrupted:
          type: boolean
          description: The take was stopped because no member was reachable in time, or because etcd lost the room.
        stop_tick: {type: integer, description: "When the stop took effect, if the take was paused or a fault delayed the stop past the song's end."}
        abandoned_tick:
          type: integer
          description: The room lost its mixers and members after this tick. Only saved frames extend the take past it.
        listeners:
          type: array
          description: The links of a finished take's listeners. Empty for a share link.
          items:
            type: object
            properties:
              member_id: {type: integer}
              frame_count: {type: integer, description: The duration that the link report covers.}
              link: {$ref: "#/components/schemas/LinkReport"}
    Participant:
      type: object
      required: [member_id, user_id, name, is_complete]
      properties:
        member_id: {type: integer}
        user_id: {type: string}
        name: {type: string}
        is_complete:
          type: boolean
          description: Every run of the app has declared what it captured, and the stem has it all.
        is_name_public: {type: boolean, description: The ticket gave the name.}
        link: {$ref: "#/components/schemas/LinkReport"}
        declarations: {type: array, items: {$ref: "#/components/schemas/CaptureDeclaration"}}
        windows: {type: array, items: {$ref: "#/components/schemas/CaptureWindow"}}
        gain_db: {type: number, description: "The last live gain before the stop, unless that is 0."}
        fence_number: {type: integer, description: Of the last capture fence that an event has used or lifted.}
        settled_tick: {type: integer, description: Only while the take is being sealed. The seal ends the last window by this tick.}
    CaptureDeclaration:
      type: object
      description: What one run of a member's app captured.
      properties:
        instance_id: {$ref: "#/components/schemas/Id"}
        version: {type: integer, description: 0 if the run has not declared yet.}
        ranges: {type: array, items: {$ref: "#/components/schemas/FrameRun"}}
        frame_hash_sum: {$ref: "#/components/schemas/Id"}
        last_unlisted_frame: {$ref: "#/components/schemas/FrameRun"}
        unplayed_frame_count: {type: integer, description: "Frames after a play or seek that the device's latency kept from being sung. Any makes the participant incomplete."}
        needs_timing_verification: {type: boolean, description: "The voice may be off the beat, except in `verified_ranges`."}
        verified_ranges: {type: array, items: {$ref: "#/components/schemas/FrameRun"}}
        missed_frame_count: {type: integer, description: "Frames that the app dropped, or that lie in a stretch of at least 1 s without a microphone. Any makes the participant incomplete."}
        unverified_ranges: {type: array, items: {$ref: "#/components/schemas/FrameRun"}, description: "The positions around each jump of the device's timing, where the voice may be off the beat."}
    CaptureWindow:
      type: object
      description: The ticks at which one run of a member's app was allowed to sing.
      properties:
        instance_id: {$ref: "#/components/schemas/Id"}
        first_tick: {type: integer}
        end_tick: {type: integer}
        run_tags:
          type: array
          items: {type: integer}
          description: In a window that was merged from several runs, the low 32 bits of each run's `instance_id`, or 0 if unknown.
        run_tick_counts:
          type: array
          items: {type: integer}
          description: The ticks of each of those runs, from `first_tick` on.
        gap_tick_counts:
          type: array
          items: {type: integer}
          description: In a merged window, the ticks that are not allowed. From `first_tick` on, each pair is the ticks before a gap and the ticks of that gap.
    Stem:
      type: object
      required: [member_id, frame_count, sha256, ranges, holes, missing_ranges]
      properties:
        member_id: {type: integer}
        frame_count: {type: integer}
        sha256: {type: string}
        ranges:
          type: array
          items: {$ref: "#/components/schemas/FrameRun"}
          description: The positions that have a frame.
        holes:
          type: array
          items: {$ref: "#/components/schemas/FrameRun"}
          description: The positions that were played and have none.
        missing_ranges:
          type: array
          items: {$ref: "#/components/schemas/FrameRun"}
          description: The positions that the member declared and that have none.
        unverified_timing_ranges:
          type: array
          items: {$ref: "#/components/schemas/FrameRun"}
          description: The frames that may be off the beat, because a browser did not measure its latency there, a device's timing jumped, or no app has declared them.
        unverified_timing_from:
          type: object
          description: The first position of `unverified_timing_ranges`, if there is one.
          required: [segment, frame_index]
          properties:
            segment: {type: integer}
            frame_index: {type: integer}
        undeclared_from:
          type: object
          description: Present if a run of the member's app has not declared what it captured.
          required: [segment, frame_index]
          properties:
            segment: {type: integer}
            frame_index: {type: integer}
    FrameRun:
      type: object
      required: [segment, first_frame_index, frame_count]
      properties:
        segment: {type: integer}
        first_frame_index: {type: integer}
        frame_count: {type: integer}
    Empty:
      type: object
    StoredSong:
      type: object
      description: id, track_hash and frame_count are the song of a set_song command.
      required: [id, track_hash, frame_count, title, track_bytes]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        track_hash: {type: string, description: "The SHA-256 of the track's download, in hexadecimal."}
        frame_count: {type: integer}
        title: {type: string}
        track_bytes: {type: integer}
        timing_warning: {type: string, description: "Present if the uploaded file's timing had to be guessed, so that the track can be early or late."}
        lyrics:
          type: object
          description: Absent in a list and in the response to add_song.
          required: [lines]
          properties:
            lines: {type: array, items: {$ref: "#/components/schemas/LyricLine"}}
    LyricLine:
      type: object
      required: [start_ms, text]
      properties:
        start_ms: {type: integer}
        text: {type: string, description: Empty for a rest. It can have line breaks.}
    SongPage:
      type: object
      required: [songs]
      properties:
        songs: {type: array, items: {$ref: "#/components/schemas/StoredSong"}}
        next_page_token: {type: string}
    NewInvitation:
      type: object
      properties:
        role: {$ref: "#/components/schemas/Role", default: singer}
        expires_in_s: {type: integer, minimum: 1, maximum: 604800, default: 86400}
    Invitation:
      type: object
      required: [invitation_id, room_id, role, expires_unix_ms, token, page_path]
      properties:
        invitation_id: {type: integer}
        room_id: {$ref: "#/components/schemas/Id"}
        role: {$ref: "#/components/schemas/Role"}
        expires_unix_ms: {type: integer, format: int64}
        token: {type: string}
        page_path: {type: string, description: "The room page, relative to any coordinator."}
    InvitationList:
      type: object
      required: [invitations]
      properties:
        invitations: {type: array, items: {$ref: "#/components/schemas/Invitation"}}
    NewGuest:
      type: object
      required: [name]
      properties:
        name: {type: string, description: "1 to 128 bytes, not blank, without control characters."}
        previous_tickets:
          type: array
          items: {type: string}
          description: Up to 16 of the guest's earlier tickets for the room, newest first. The new ticket keeps the user id of a guest with this name who is seated or whom a host has muted, or else of the first ticket that has this name and is not revoked. While a host has muted the user of any of them, a new seat starts muted. Invalid and expired tickets, and those of another role, are ignored.
    Guest:
      type: object
      required: [user_id, ticket, expires_unix_ms]
      properties:
        user_id: {type: string}
        ticket: {type: string}
        expires_unix_ms: {type: integer, format: int64}
    NewLink:
      type: object
      properties:
        expires_in_s: {type: integer, minimum: 1, maximum: 2592000, default: 86400}
        is_permanent: {type: boolean, description: Excludes expires_in_s.}
        is_limited_to_mix: {type: boolean, description: "It opens renditions, but no stem and no other mix."}
        user_id: {type: string, description: The singer who gets a participant_token. Only with the API key.}
    Link:
      type: object
      required: [token, share_path, mix_path, rendition_path]
      properties:
        token: {type: string}
        expires_unix_ms: {type: integer, format: int64, description: Absent only with is_permanent.}
        share_path: {type: string}
        mix_path: {type: string, description: Equals rendition_path with is_limited_to_mix.}
        rendition_path: {type: string}
        participant_token: {type: string, description: "For a singer: a token that also saves the mix."}
        edit_path: {type: string, description: share_path with participant_token in its fragment.}
    LinkDescription:
      type: object
      required: [is_limited_to_mix, manifest_revision, saved_mix]
      properties:
        is_limited_to_mix: {type: boolean}
        expires_unix_ms: {type: integer, format: int64}
        member_id: {type: integer, description: "Present if the token may save the mix, as this singer."}
        manifest_revision: {type: integer}
        saved_mix: {$ref: "#/components/schemas/SavedMix"}
    Revocation:
      type: object
      description: Has exactly one field.
      properties:
        token: {type: string, description: A link's token or participant_token. Both are revoked.}
        revokes_all: {type: boolean}
    Mix:
      type: object
      description: An absent field is automatic. The sum is normalized, so only the differences of gains matter.
      properties:
        backing_gain_db: {type: number, minimum: -120, maximum: 40}
        singers: {type: array, items: {$ref: "#/components/schemas/SingerMix"}}
        trim_start_ms: {type: integer, description: A song position.}
        trim_end_ms: {type: integer, description: A song position.}
        fade_in_ms: {type: integer, minimum: 0, maximum: 30000}
        fade_out_ms: {type: integer, minimum: 0, maximum: 30000}
    SingerMix:
      type: object
      required: [member_id]
      properties:
        member_id: {type: integer}
        gain_db: {type: number, minimum: -120, maximum: 40, description: -120 is silent.}
        pan: {type: number, minimum: -1, maximum: 1, description: -1 is left.}
        offset_ms: {type: integer, minimum: -1000, maximum: 1000, description: Positive delays the singer.}
        passes:
          type: array
          description: A later choice takes precedence.
          maxItems: 32
          items: {$ref: "#/components/schemas/PassChoice"}
    PassChoice:
      type: object
      required: [segment]
      properties:
        segment: {type: integer}
        start_ms: {type: integer}
        end_ms: {type: integer}
    SavedMix:
      type: object
      required: [mix, etag]
      properties:
        mix: {$ref: "#/components/schemas/Mix"}
        etag: {type: string, description: As in the ETag header.}
    TakeSong:
      type: object
      description: The fields of StoredSong. Unless the song is stored, all but id are empty.
      required: [id, title]
      properties:
        id: {type: string}
        track_hash: {type: string}
        frame_count: {type: integer}
        title: {type: string}
        track_bytes: {type: integer}
        lyrics: {$ref: "#/components/schemas/StoredSong/properties/lyrics"}
    RenditionDescription:
      type: object
      required: [mix, automatic_mix, duration_ms, has_backing, version]
      properties:
        mix: {$ref: "#/components/schemas/Mix"}
        automatic_mix: {$ref: "#/components/schemas/Mix"}
        duration_ms: {type: integer}
        has_backing: {type: boolean, description: The take's song is stored.}
        version: {type: string, description: "Changes with the take, its saved mix and its stored song."}
    RenditionPeaks:
      type: object
      required: [peaks]
      properties:
        peaks: {type: array, items: {type: number}}
    TakePeaks:
      type: object
      required: [stems]
      properties:
        stems: {type: array, items: {$ref: "#/components/schemas/StemPeaks"}}
    StemPeaks:
      type: object
      required: [member_id, peaks]
      properties:
        member_id: {type: integer}
        peaks:
          type: array
          items: {type: number}
          description: The largest magnitude (0 to 1) in each bucket.
    Erasure:
      type: object
      required: [erased_take_count, is_complete, remaining_copies]
      properties:
        erased_take_count: {type: integer}
        is_complete:
          type: boolean
          description: True if remaining_copies is empty. Otherwise repeat the request.
        remaining_copies: {type: array, items: {$ref: "#/components/schemas/RemainingCopy"}}
    RemainingCopy:
      type: object
      description: Where an erased user's data remains, or can return from.
      required: [location, message]
      properties:
        location:
          type: string
          description: One of room, open_take, store, damaged_files, late_chunks, former_disk, rendition and cdn. Later versions can add others.
        message: {type: string, description: "What remains, for a person to read."}
