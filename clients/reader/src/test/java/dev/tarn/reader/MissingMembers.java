package dev.tarn.reader;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Finds what Tarn's jars use of the shared libraries and a class path lacks, also on paths that no test takes. */
final class MissingMembers {
    private static final String SHARED = "(com/fasterxml|org/apache/avro|com/github/luben|org/slf4j|io/micrometer)/.*";

    private final Map<String, ClassModel> classes = new HashMap<>();

    MissingMembers(List<String> classPath) throws IOException {
        for (String path : classPath) {
            try (ZipFile jar = new ZipFile(path)) {
                for (ZipEntry entry : Collections.list(jar.entries())) {
                    if (entry.getName().endsWith(".class")) {
                        classes.put(
                                entry.getName().replace(".class", ""),
                                ClassFile.of().parse(jar.getInputStream(entry).readAllBytes()));
                    }
                }
            }
        }
    }

    Set<String> find() throws IOException {
        Set<String> missing = new TreeSet<>();
        for (String user : classes.keySet()) {
            if (!user.startsWith("dev/tarn/")) {
                continue;
            }
            for (PoolEntry entry : classes.get(user).constantPool()) {
                if (entry instanceof MemberRefEntry member
                        && member.owner().asInternalName().matches(SHARED)
                        && !has(member.owner(), member)) {
                    missing.add(user + " needs " + member.owner().asInternalName() + "." + member.name());
                }
            }
        }
        return missing;
    }

    private boolean has(ClassEntry owner, MemberRefEntry member) throws IOException {
        ClassModel type = classes.get(owner.asInternalName());
        if (type == null) {
            try (InputStream ofJdk =
                    ClassLoader.getPlatformClassLoader().getResourceAsStream(owner.asInternalName() + ".class")) {
                if (ofJdk == null) {
                    return false;
                }
                type = ClassFile.of().parse(ofJdk.readAllBytes());
            }
        }
        String wanted = member.name() + " " + member.type();
        boolean found = type.methods().stream()
                        .anyMatch(own -> wanted.equals(own.methodName() + " " + own.methodType()))
                || type.fields().stream().anyMatch(own -> wanted.equals(own.fieldName() + " " + own.fieldType()));
        List<ClassEntry> parents = new ArrayList<>(type.interfaces());
        type.superclass().ifPresent(parents::add);
        for (ClassEntry parent : parents) {
            found = found || has(parent, member);
        }
        return found;
    }
}
