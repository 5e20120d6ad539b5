"""Bounds and timings. Times are in seconds, or in block intervals where the name says so."""

PROTOCOL_VERSION = 2

#: A batch of a lane lives for the longer of these.
BATCH_LIFETIME_INTERVALS = 8
BATCH_LIFETIME_MIN_MS = 4000

FRAME_BYTES_MAX = 1 << 20
JSON_BYTES_MAX = 16 << 20

#: Transfers in one request.
REQUEST_ROWS_MAX = 1024

#: Submissions that one client waits for, and look-ups likewise. As many more may be late.
REQUESTS_UNDER_WAY_MAX = 64

#: With many nodes, so many for each instead. A full node needs several, since each lasts until its
#: transfers have been through the queue.
REQUESTS_PER_NODE = 5

#: The window is the rows that arrived in this time, and so many more. The slowest link, of
#: 0.1 Mbit/s, carries both within the 10 s that a node allows for a body.
UPLOAD_TIME = 5.0
WINDOW_ROWS_MIN = 256

#: A request takes one part in so many of the room that is left, so that a silent node cannot fill
#: the window, and at least one part in so many of the whole window.
ROOM_PARTS = 3
WINDOW_PARTS_MAX = 10

#: How long a request in a full window may take to arrive, before that counts against its node.
UPLOAD_TIME_MAX = 8.0

#: A transfer that would reach a node with less life than this goes last in the backlog.
BACKLOG_LIFE_MIN_INTERVALS = 4

#: How far each refusal sets a transfer back in the backlog, and the most. With more, liars'
#: refusals made fares expire in a long backlog.
SETBACK = 4
SETBACK_MAX = 8

#: A sender is hot if it has so many transfers waiting, and twice the mean: in a long backlog every
#: rider may have many. The mean is over at least so many senders, so that a lone one is hot too.
HOT_TRANSFERS_MIN = 8
HOT_SENDERS_COUNTED_MIN = 200

#: Reads whose latest request is under a block interval old.
READS_STARTING_MAX = 32

#: How long a read waits, for each answer that is arriving, before it asks another node.
ARRIVING_READ_INTERVALS = 4

#: Blocks whose finalizations need no second pairing.
REMEMBERED_BLOCKS = 256

CONNECT_TIMEOUT = 3.0

#: How long a connection waits for a name's first look-up, and for any later one before it uses the
#: last addresses. An answer that comes after that serves the next connection.
LOOKUP_WAIT = 2.0
FRESH_ANSWER_WAIT = 0.25

#: The least time from the end of one look-up of a name to the start of the next.
LOOKUP_PAUSE = 1.0

#: A look-up can hang for good. After this long another starts beside it, up to so many at once.
LOOKUP_HUNG_AFTER = 15.0
LOOKUPS_A_NAME_MAX = 4

#: How long one of a name's addresses has to answer before the next is tried too.
NEXT_ADDRESS_DELAY = 0.25

#: How long an idle connection is kept. Nodes take turns, so with many each waits long for its next
#: request, and a new connection costs two round trips. But those that a router has forgotten
#: swallow requests for as long, which must be well under a transfer's life.
KEEP_ALIVE_PER_NODE = 0.4
KEEP_ALIVE_MIN = 5.0
KEEP_ALIVE_MAX = 12.0

#: How long a node is asked to wait for certificates, and how much longer it may take.
SUBMISSION_WAIT = 20.0
ANSWER_GRACE = 10.0

#: On a faster chain than this, timings stop shrinking: they would mistake noise for faults.
INTERVAL_MIN = 0.2

#: How long a request may take before another node is tried too. Once f nodes have been slow it
#: grows each time, so that a slow chain does not draw more and more traffic.
HEDGE_DELAY_INTERVALS = 2.5
HEDGE_DELAY_GROWTH = 1.5

#: For so long after a node was full, its queue may take so many times as long.
FULL_FOR = 5.0
FULL_QUEUE_PATIENCE = 3

#: Meanwhile it is offered so many times the rows that it last had room for, and no fewer than so
#: many, this often. Its queue holds two intervals of a client's share.
PORTION_GROWTH = 2
PORTION_ROWS_MIN = 16
PORTION_INTERVALS = 0.75

#: The first pause after a refusal. It doubles each time, up to the second.
BACKOFF_MIN_INTERVALS = 0.25
BACKOFF_MAX_INTERVALS = 4.0

#: Any hint may be a liar's, so it is followed only for the longer of these.
HINT_FOLLOWED = 1.0
HINT_FOLLOWED_INTERVALS = 2

#: How long a node that failed is passed over.
AVOIDED_FOR = 10.0

#: For so long after it brought a certificate, a node is preferred for a transfer's further turns.
PROVEN_FOR = 10.0

#: For how long requests to one node carry the same token, and how far their clocks may differ.
TOKEN_REUSE = 60
TOKEN_CLOCK_TOLERANCE = 300

#: The most balances that are counted of one attestation, its last. A liar's may be of any length.
ATTESTED_MAX = 64

#: The attempts of one order. The wire specification fixes it for every client.
ORDER_ATTEMPTS = 20

#: When an order may be placed. A time in seconds or microseconds is outside it.
ORDER_TIMES_MS = range(10**12, 10**13)

#: Epochs in one answer.
EPOCHS_MAX = 16
