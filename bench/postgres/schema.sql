-- A central scheduler for the whole fleet. It pools all quota and keeps the
-- Accord's contacts, cutoff and lane rule. Each order is one call, and so one
-- round trip. Times are Unix seconds of mission time.

CREATE EXTENSION btree_gist;

-- Orders for one satellite take turns on its row, so the exclusion constraint
-- never has to throw work away.
CREATE TABLE satellites (
    satellite int PRIMARY KEY,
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
    during     int8range, -- null if refused or cancelled
    energy_j   bigint NOT NULL,
    storage_mb bigint NOT NULL,
    PRIMARY KEY (nation, id),
    EXCLUDE USING gist (satellite WITH =, during WITH &&) WHERE (during IS NOT NULL)
);

-- SetClock replaces this with a running clock.
CREATE FUNCTION mission_now() RETURNS bigint LANGUAGE sql STABLE RETURN 0;

-- place books the earliest window on one satellite, and returns its start or null.
CREATE FUNCTION place(owner int, key text, sat int, not_before bigint, not_after bigint,
                      duration bigint, energy bigint, storage bigint, acknowledge bool)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    clock bigint := mission_now();
    start bigint;
    gap   bigint;
    lane  bigint;
    tail  bigint;
    next_hour bigint;
BEGIN
    SELECT greatest(ends, not_before) INTO start FROM contacts
    WHERE satellite = sat AND reachable AND ends > clock AND cutoff > clock ORDER BY ends LIMIT 1;
    IF start IS NULL OR start + duration > not_after THEN
        RETURN NULL;
    END IF;

    SELECT lane_ends[owner], booked_to INTO lane, tail FROM satellites WHERE satellite = sat FOR NO KEY UPDATE;
    start := greatest(start, lane);
    WHILE start + duration <= not_after LOOP
        next_hour := (start / 3600 + 1) * 3600;
        gap := start;
        IF start < tail THEN
            gap := NULL;
            PERFORM FROM budgets
            WHERE satellite = sat AND hour = start / 3600 AND energy_j >= energy AND storage_mb >= storage;
            IF FOUND THEN
                gap := first_gap(sat, int8range(start, least(not_after, next_hour - 1 + duration)), duration);
            END IF;
        END IF;
        IF gap IS NOT NULL THEN
            UPDATE budgets SET energy_j = energy_j - energy, storage_mb = storage_mb - storage
            WHERE satellite = sat AND hour = gap / 3600 AND energy_j >= energy AND storage_mb >= storage;
            IF FOUND THEN
                INSERT INTO orders VALUES (owner, key, sat, int8range(gap, gap + duration), energy, storage);
                UPDATE satellites SET booked_to = greatest(tail, gap + duration),
                    lane_ends[owner] = CASE WHEN acknowledge THEN gap + duration ELSE lane END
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

-- may_fit passes over a hopeless chance without queueing for its satellite's row.
CREATE FUNCTION may_fit(owner int, sat int, not_before bigint, not_after bigint,
                        duration bigint, energy bigint, storage bigint)
RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    start bigint;
BEGIN
    SELECT greatest(not_before, lane_ends[owner]) INTO start FROM satellites WHERE satellite = sat AND EXISTS (
        SELECT FROM budgets WHERE satellite = sat AND hour BETWEEN not_before / 3600 AND not_after / 3600
            AND energy_j >= energy AND storage_mb >= storage);
    IF start IS NULL OR start + duration > not_after THEN
        RETURN false;
    END IF;
    RETURN first_gap(sat, int8range(start, not_after), duration) IS NOT NULL;
END $$;

-- book tries an order's chances in turn. A named satellite is a single chance.
-- A refusal is saved too, so that a retry gets the same answer.
CREATE PROCEDURE book(owner int, key text, sats int[], not_befores bigint[], not_afters bigint[],
                      duration bigint, energy bigint, storage bigint, acknowledge bool,
                      OUT sat int, OUT start bigint)
LANGUAGE plpgsql AS $$
BEGIN
    SELECT satellite, lower(during) INTO sat, start FROM orders WHERE nation = owner AND id = key;
    IF NOT FOUND THEN
        FOR i IN 1 .. cardinality(sats) LOOP
            sat := sats[i];
            IF cardinality(sats) > 1 THEN
                CONTINUE WHEN NOT may_fit(owner, sat, not_befores[i], not_afters[i], duration, energy, storage);
                -- Let go of the last satellite tried, or two orders could each wait for the other's.
                SET LOCAL synchronous_commit = off;
                COMMIT;
            END IF;
            start := place(owner, key, sat, not_befores[i], not_afters[i], duration, energy, storage, acknowledge);
            EXIT WHEN start IS NOT NULL;
        END LOOP;
        IF start IS NULL THEN
            INSERT INTO orders VALUES (owner, key, NULL, NULL, energy, storage);
        END IF;
    END IF;
    -- Holding a hot satellite's row through the flush would allow it one order a
    -- flush. So commit without waiting, and then wait on an empty commit behind
    -- it. The log reaches the disk in order, so the answer is still durable.
    SET LOCAL synchronous_commit = off;
    COMMIT;
    PERFORM pg_logical_emit_message(true, '', '');
END $$;

-- book_all is book for a batch of orders that differ only in id and satellite. It takes one
-- satellite at a time, in a random order, so that batches seldom queue for the same row.
-- Only its last commit waits for the disk.
CREATE PROCEDURE book_all(owner int, keys text[], sats int[], not_before bigint, not_after bigint,
                          duration bigint, energy bigint, storage bigint, acknowledge bool,
                          OUT starts bigint[])
LANGUAGE plpgsql AS $$
DECLARE
    places int[];
    i      int;
    start  bigint;
    held   int;
    salt   bigint := random() * 1e9;
BEGIN
    starts := array_fill(0, ARRAY[cardinality(keys)]);
    SELECT array_agg(n ORDER BY hashint8(sat + salt), sat, n) INTO places FROM unnest(sats) WITH ORDINALITY AS s(sat, n);
    FOREACH i IN ARRAY places LOOP
        IF sats[i] <> held THEN
            SET LOCAL synchronous_commit = off;
            COMMIT;
        END IF;
        held := sats[i];
        SELECT lower(during) INTO start FROM orders WHERE nation = owner AND id = keys[i];
        IF NOT FOUND THEN
            start := place(owner, keys[i], held, not_before, not_after, duration, energy, storage, acknowledge);
            IF start IS NULL THEN
                INSERT INTO orders VALUES (owner, keys[i], NULL, NULL, energy, storage);
            END IF;
        END IF;
        starts[i] := coalesce(start, 0);
    END LOOP;
    SET LOCAL synchronous_commit = off;
    COMMIT;
    PERFORM pg_logical_emit_message(true, '', '');
END $$;

-- cancel frees an order's window and budget, if a contact is left to tell its satellite.
CREATE FUNCTION cancel(owner int, key text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    o orders;
BEGIN
    SELECT * INTO o FROM orders WHERE nation = owner AND id = key AND during IS NOT NULL FOR UPDATE;
    IF NOT FOUND OR NOT EXISTS (
        SELECT FROM contacts WHERE satellite = o.satellite AND reachable AND cutoff > mission_now() AND ends <= lower(o.during)
    ) THEN
        RETURN false;
    END IF;
    PERFORM FROM satellites WHERE satellite = o.satellite FOR NO KEY UPDATE;
    UPDATE orders SET during = NULL WHERE nation = owner AND id = key;
    UPDATE budgets SET energy_j = energy_j + o.energy_j, storage_mb = storage_mb + o.storage_mb
    WHERE satellite = o.satellite AND hour = lower(o.during) / 3600;
    UPDATE satellites SET lane_ends[owner] = (
        SELECT max(upper(during)) FILTER (WHERE nation = owner) FROM orders
        WHERE satellite = o.satellite AND during && int8range(mission_now(), lower(o.during))
    ) WHERE satellite = o.satellite AND lane_ends[owner] = upper(o.during);
    RETURN true;
END $$;
