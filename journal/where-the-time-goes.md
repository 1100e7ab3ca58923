# Where the time goes

## The questions

1. Do the recorder and the scripts work from end to end, and what does a calm query wait for? 30 one-core machines can tell.
2. On the most one-core machines that can be had, where does `veltra`'s time go, calm and through each fault? Do servers beat hubs there? Cold links, thousands of members and hundreds of servers exist only at that size.
3. What do statements wait for at five times the load, on 36 four-core machines?
