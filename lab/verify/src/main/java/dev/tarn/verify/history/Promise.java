package dev.tarn.verify.history;

/** What Tarn promises its clients. */
public enum Promise {
    SAVED("Saved", "A write that the log acknowledged is never lost"),
    WRITTEN("Written", "A read never returns what was never written, and that goes for absence too"),
    FORWARD("Forward", "Within a session a key never goes backward"),
    ONE_VERSION("One version", "A batch-get reads one version: its base, and the writes from its cut on"),
    SERVED("Served", "Reads are served with a region down, and a replica down in each other region"),
    LAG("Lag", "A response never understates its lag"),
    FRESH("Fresh", "A saved write is readable in every healthy region within 10 s"),
    CONVERGED("Converged", "Once writes stop, all replicas hold the same values");

    private final String title;
    private final String meaning;

    Promise(String title, String meaning) {
        this.title = title;
        this.meaning = meaning;
    }

    public String title() {
        return title;
    }

    public String meaning() {
        return meaning;
    }
}
