package dev.tarn.client;
import java.util.*; import java.util.stream.*;
public class Cells { public static void main(String[] a) {
 for (String cell : "surge:1 slow:7 slow:4 slow:5.3".split(" ")) { String[] p = cell.split(":");
  System.out.println(cell + " " + IntStream.rangeClosed(1, 10).parallel().mapToObj(s -> { double w = 0; long x = 0; for (int c : new int[]{40}) { Recoveries r = new Recoveries(); r.random.setSeed(s); w = Math.max(w, r.run(p[0], c, Double.parseDouble(p[1]), .8)); x = r.waited; } return String.format("%.1f/%d", w, x); }).collect(Collectors.joining(" "))); } } }
