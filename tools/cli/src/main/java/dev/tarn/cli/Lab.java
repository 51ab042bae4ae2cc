package dev.tarn.cli;

import java.util.List;

/** The benchmarks and fault injectors. The release doesn't have them, so they are found as a service. */
public interface Lab {
    List<Class<?>> commands();
}
