-- A central scheduler for the whole fleet. It pools all quota and keeps the
-- Accord's contacts, cutoff and lane rule. Each order is one call, and so one
-- round trip. Times are Unix seconds of mission time.
--
-- Nothing can deadlock, because a transaction locks at most one satellite, and then
-- at most one order. A satellite's lock stands for its budgets and windows, and an
-- order's for its rows in the queue.

CREATE EXTENSION btree_gist;

-- Orders for one satellite take turns on its row, so the exclusion constraint
-- never has to throw work away.
CREATE TABLE satellites (
    satellite int PRIMARY KEY,
    slew_s    bigint NOT NULL,
    booked_to bigint NOT NULL DEFAULT 0, -- nothing is booked after this
    lane_ends bigint[] NOT NULL DEFAULT '{}' -- by nation
) WITH (fillfactor = 10);

CREATE TABLE budgets (
    satellite  int,
    hour       bigint,
    energy_j   bigint NOT NULL CHECK (energy_j >= 0), -- what is left
    storage_mb bigint NOT NULL CHECK (storage_mb >= 0),
    PRIMARY KEY (satellite, hour)
) WITH (fillfactor = 10);

CREATE TABLE contacts (
    satellite int NOT NULL,
    nation    int NOT NULL, -- the station's
    cutoff    bigint NOT NULL,
    ends      bigint NOT NULL,
    reachable bool NOT NULL DEFAULT true
);
CREATE INDEX ON contacts (satellite, ends, cutoff) WHERE reachable;

CREATE TABLE orders (
    nation     int,
    id         text,
    satellite  int,
    during     int8range, -- the slew and the window; null if refused, queued or cancelled
    energy_j   bigint NOT NULL,
    storage_mb bigint NOT NULL,
    queued     bool NOT NULL DEFAULT false,
    PRIMARY KEY (nation, id),
    EXCLUDE USING gist (satellite WITH =, during WITH &&) WHERE (during IS NOT NULL)
);

-- One row for each chance of each queued order.
CREATE TABLE queue (
    nation      int,
    id          text,
    satellite   int,
    not_before  bigint,
    not_after   bigint,
    duration_s  bigint,
    energy_j    bigint,
    storage_mb  bigint,
    acknowledge bool,
    urgent      bool,
    arrived     timestamptz,
    FOREIGN KEY (nation, id) REFERENCES orders ON DELETE CASCADE
);
CREATE INDEX ON queue (satellite, not_after);
CREATE INDEX ON queue (nation, id);

-- SetClock replaces this with a running clock.
CREATE FUNCTION mission_now() RETURNS bigint LANGUAGE sql STABLE RETURN 0;

-- place books the earliest window on one satellite, and returns its start or null.
-- It may leave the satellite locked either way.
CREATE FUNCTION place(owner int, key text, sat int, not_before bigint, not_after bigint,
                      duration bigint, energy bigint, storage bigint, acknowledge bool, urgent bool)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    clock  bigint := mission_now();
    loaded bigint;
    start  bigint;
    gap    bigint;
    lane   bigint;
    tail   bigint;
    slew   bigint;
    next_hour bigint;
BEGIN
    SELECT ends INTO loaded FROM contacts
    WHERE satellite = sat AND reachable AND ends > clock AND cutoff > clock ORDER BY ends LIMIT 1;
    IF loaded IS NULL OR greatest(loaded, not_before) + duration > not_after THEN
        RETURN NULL;
    END IF;

    SELECT lane_ends[owner], booked_to, slew_s INTO lane, tail, slew FROM satellites WHERE satellite = sat FOR NO KEY UPDATE;
    start := greatest(loaded + slew, not_before, CASE WHEN NOT urgent THEN lane END);
    WHILE start + duration <= not_after LOOP
        next_hour := (start / 3600 + 1) * 3600;
        gap := start;
        IF start - slew < tail THEN
            gap := NULL;
            PERFORM FROM budgets
            WHERE satellite = sat AND hour = start / 3600 AND energy_j >= energy AND storage_mb >= storage;
            IF FOUND THEN
                gap := slew + first_gap(sat, int8range(start - slew, least(not_after, next_hour - 1 + duration)), slew + duration);
            END IF;
        END IF;
        IF gap IS NOT NULL THEN
            UPDATE budgets SET energy_j = energy_j - energy, storage_mb = storage_mb - storage
            WHERE satellite = sat AND hour = gap / 3600 AND energy_j >= energy AND storage_mb >= storage;
            IF FOUND THEN
                INSERT INTO orders VALUES (owner, key, sat, int8range(gap - slew, gap + duration), energy, storage);
                UPDATE satellites SET booked_to = greatest(tail, gap + duration),
                    lane_ends[owner] = CASE WHEN acknowledge THEN greatest(lane, gap + duration) ELSE lane END
                WHERE satellite = sat;
                RETURN gap;
            END IF;
        END IF;
        start := next_hour;
    END LOOP;
    RETURN NULL;
END $$;

CREATE FUNCTION first_gap(sat int, within int8range, duration bigint) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT min(lower(free)) FROM unnest(multirange(within) - (
            SELECT coalesce(range_agg(during), '{}') FROM orders WHERE satellite = sat AND during && within
        )) AS free WHERE upper(free) - lower(free) >= duration);
END $$;

-- might_fit rules out, with no lock, a chance that is behind the lane or has no budget left.
CREATE FUNCTION might_fit(owner int, sat int, not_before bigint, latest_start bigint, energy bigint, storage bigint, urgent bool)
RETURNS bool LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM budgets WHERE satellite = sat AND hour BETWEEN not_before / 3600 AND latest_start / 3600
        AND energy_j >= energy AND storage_mb >= storage
    ) AND (urgent OR NOT EXISTS (SELECT FROM satellites WHERE satellite = sat AND lane_ends[owner] > latest_start));
END $$;

-- book tries an order's chances in turn. A named satellite is a single chance.
-- If none has room, if_short says what to do: 'queue', 'refuse', or 'more' if the caller has further chances to send.
-- A refusal is saved too, so that a retry gets the same answer.
CREATE PROCEDURE book(owner int, key text, sats int[], not_befores bigint[], not_afters bigint[],
                      duration bigint, energy bigint, storage bigint, acknowledge bool, urgent bool, if_short text,
                      OUT sat int, OUT start bigint)
LANGUAGE plpgsql AS $$
BEGIN
    SELECT satellite, upper(during) - duration INTO sat, start FROM orders WHERE nation = owner AND id = key;
    IF NOT FOUND THEN
        FOR i IN 1 .. cardinality(sats) LOOP
            sat := sats[i];
            -- A burst of places shares its first sightings, so full ones are passed without waiting for their locks.
            CONTINUE WHEN cardinality(sats) > 1 AND (
                NOT might_fit(owner, sat, not_befores[i], not_afters[i] - duration, energy, storage, urgent)
                OR first_gap(sat, int8range(not_befores[i], not_afters[i]), duration) IS NULL);
            start := place(owner, key, sat, not_befores[i], not_afters[i], duration, energy, storage, acknowledge, urgent);
            EXIT WHEN start IS NOT NULL OR i = cardinality(sats);
            ROLLBACK; -- lets go of this satellite before the next is locked
        END LOOP;
        IF start IS NULL AND if_short = 'more' THEN
            RETURN;
        ELSIF start IS NULL THEN
            INSERT INTO orders VALUES (owner, key, NULL, NULL, energy, storage, if_short = 'queue');
            IF if_short = 'queue' THEN
                INSERT INTO queue SELECT owner, key, chance.*, duration, energy, storage, acknowledge, urgent, statement_timestamp()
                FROM unnest(sats, not_befores, not_afters) AS chance;
            END IF;
        END IF;
    END IF;
    -- Holding a hot satellite's row through the flush would allow it one order a
    -- flush. So commit without waiting, and then wait on an empty commit behind
    -- it. The log reaches the disk in order, so the answer is still durable.
    SET LOCAL synchronous_commit = off;
    COMMIT;
    PERFORM pg_logical_emit_message(true, '', '');
END $$;

-- serve_queue gives the queued orders another try on a range of satellites: the
-- urgent ones first, and then in the order of their arrival. Its caller flushes.
CREATE PROCEDURE serve_queue(first_sat int, last_sat int) LANGUAGE plpgsql AS $$
DECLARE
    q queue;
BEGIN
    FOR q IN SELECT * FROM queue WHERE satellite BETWEEN first_sat AND last_sat AND not_after > mission_now()
             ORDER BY urgent DESC, arrived, not_before LOOP
        CONTINUE WHEN NOT might_fit(q.nation, q.satellite, q.not_before, q.not_after - q.duration_s, q.energy_j, q.storage_mb, q.urgent);
        PERFORM FROM satellites WHERE satellite = q.satellite FOR NO KEY UPDATE;
        DELETE FROM orders WHERE nation = q.nation AND id = q.id AND queued;
        IF FOUND AND place(q.nation, q.id, q.satellite, q.not_before, q.not_after,
                           q.duration_s, q.energy_j, q.storage_mb, q.acknowledge, q.urgent) IS NOT NULL THEN
            SET LOCAL synchronous_commit = off;
            COMMIT;
        ELSE
            ROLLBACK;
        END IF;
    END LOOP;
END $$;

-- release frees an order's window and budget, if a contact is left to tell its satellite. It returns that satellite, or null.
CREATE FUNCTION release(owner int, key text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    o    orders;
    slew bigint;
BEGIN
    -- An order never changes its satellite, so that can be read before anything is locked.
    SELECT slew_s INTO slew FROM satellites
    WHERE satellite = (SELECT satellite FROM orders WHERE nation = owner AND id = key) FOR NO KEY UPDATE;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    SELECT * INTO o FROM orders WHERE nation = owner AND id = key AND during IS NOT NULL;
    IF NOT FOUND OR NOT EXISTS (
        SELECT FROM contacts WHERE satellite = o.satellite AND reachable AND cutoff > mission_now() AND ends <= lower(o.during)
    ) THEN
        RETURN NULL;
    END IF;
    UPDATE orders SET during = NULL WHERE nation = owner AND id = key;
    UPDATE budgets SET energy_j = energy_j + o.energy_j, storage_mb = storage_mb + o.storage_mb
    WHERE satellite = o.satellite AND hour = (lower(o.during) + slew) / 3600;
    UPDATE satellites SET lane_ends[owner] = (
        SELECT max(upper(during)) FILTER (WHERE nation = owner) FROM orders
        WHERE satellite = o.satellite AND during && int8range(mission_now(), lower(o.during))
    ) WHERE satellite = o.satellite AND lane_ends[owner] = upper(o.during);
    RETURN o.satellite;
END $$;

-- cancel takes an order out of the queue, or gives its window to those that are queued.
CREATE PROCEDURE cancel(owner int, key text, OUT cancelled bool) LANGUAGE plpgsql AS $$
DECLARE
    sat int;
BEGIN
    UPDATE orders SET queued = false WHERE nation = owner AND id = key AND queued;
    cancelled := FOUND;
    IF cancelled THEN
        DELETE FROM queue WHERE nation = owner AND id = key;
    ELSE
        sat := release(owner, key);
        cancelled := sat IS NOT NULL;
    END IF;
    SET LOCAL synchronous_commit = off; -- as in book
    COMMIT;
    IF sat IS NOT NULL THEN
        CALL serve_queue(sat, sat);
    END IF;
    PERFORM pg_logical_emit_message(true, '', '');
END $$;
