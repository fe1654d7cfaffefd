# Plots the windows of windows.tsv in the working directory. The argument lists the series, separated by spaces.
set terminal svg size 1000, 440 background "white" font "sans,13"
set output "latency.svg"
set datafile separator tab
set datafile columnheaders
set logscale y
set yrange [0.5:100]
set xrange [0:*]
set grid
set key below
set xlabel "offered requests/s (thousands)"
set arrow from graph 0, first 10 to graph 1, first 10 nohead dashtype 2
set multiplot layout 1, 2
do for [percentile in "p50 p99"] {
    set ylabel percentile . " latency (ms), cut off at 100"
    plot for [name in ARG1] "windows.tsv" using \
        (strcol("series") eq name ? column("rate") / 1000 : NaN): \
        (column(percentile . "_ms") > 100 ? 100 : column(percentile . "_ms")) \
        with points linewidth 2 title name noenhanced
}
unset multiplot
