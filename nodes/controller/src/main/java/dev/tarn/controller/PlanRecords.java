package dev.tarn.controller;

import com.google.common.collect.Iterables;
import dev.tarn.proto.Place;
import dev.tarn.proto.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Cuts a plan into records that the log takes and that nodes pass on easily. */
final class PlanRecords {
    private static final int RECORD_BYTES = 1 << 20;

    /** With the longest lines of the longest names, these fill a record. */
    private static final int PARTITIONS_PER_PLACE = 256;

    /** Datasets beyond this wait for the next plan. */
    private static final int PLAN_BYTES = 2 * RECORD_BYTES;

    private PlanRecords() {}

    static List<Plan> split(List<Place> places) {
        List<Plan> records = new ArrayList<>();
        Plan.Builder record = Plan.newBuilder();
        long recordBytes = 0;
        long planBytes = 0;
        for (Place place : places) {
            for (Place piece : pieces(place)) {
                if (recordBytes > 0 && recordBytes + piece.getSerializedSize() > RECORD_BYTES) {
                    records.add(record.build());
                    record.clear();
                    recordBytes = 0;
                }
                record.addPlaces(piece);
                recordBytes += piece.getSerializedSize();
            }
            planBytes += place.getSerializedSize();
            if (planBytes > PLAN_BYTES) {
                break;
            }
        }
        if (recordBytes > 0) {
            records.add(record.build());
        }
        return records;
    }

    private static List<Place> pieces(Place place) {
        if (place.getSerializedSize() <= RECORD_BYTES) {
            return List.of(place);
        }
        List<Place> pieces = new ArrayList<>();
        Place empty = place.toBuilder().clearPartitions().build();
        for (var lines :
                Iterables.partition(new TreeMap<>(place.getPartitionsMap()).entrySet(), PARTITIONS_PER_PLACE)) {
            Place.Builder piece = empty.toBuilder();
            lines.forEach(line -> piece.putPartitions(line.getKey(), line.getValue()));
            pieces.add(piece.build());
        }
        return pieces;
    }
}
