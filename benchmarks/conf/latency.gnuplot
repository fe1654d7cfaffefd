# Plots every window of windows.tsv in the working directory.
set terminal svg size 1100, 750 background "white" font "sans,12"
set output "latency.svg"
set datafile separator tab
set datafile columnheaders
set logscale y
set yrange [0.05:1000]
set xrange [0:*]
set grid
set key below
set xlabel "offered requests/s (thousands)"
set arrow from graph 0, first 10 to graph 1, first 10 nohead dashtype 2
systems = "saltmarsh peer replicated_peer bare"
set multiplot layout 2, 2
do for [traffic in "deals open"] {
    do for [percentile in "p50 p99.9"] {
        set title traffic . " traffic"
        set ylabel percentile . " latency (ms)"
        plot for [name in systems] "windows.tsv" using \
            (strcol("system") eq name && strcol("traffic") eq traffic ? column("rate") / 1000 : NaN): \
            (column(percentile . "_ms")) with points pointtype 7 pointsize 0.6 title name noenhanced, \
            "windows.tsv" using (column("rate") / 1000):(10) with dots linecolor "black" notitle
    }
}
unset multiplot
